package io.quorate.lab.site;

import io.quorate.lab.plan.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** A coordinator's console, which is reached directly and so answers during a cut. */
public record Console(Address address) {
    private static final int TIMEOUT_MILLIS = 2_000;

    public String url() {
        return "http://" + address;
    }

    public boolean isReady() {
        return answers("/ready");
    }

    private boolean answers(String path) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) URI.create(url() + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException down) {
            return false;
        }
    }
}
