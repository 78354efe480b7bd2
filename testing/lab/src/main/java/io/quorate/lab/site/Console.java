package io.quorate.lab.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.lab.plan.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** A coordinator's console, which is reached directly and so answers during a cut. */
public record Console(Address address) {
    private static final int TIMEOUT_MILLIS = 2_000;

    private record Page(boolean ok, String text) {}

    public String url() {
        return "http://" + address;
    }

    /** Empty if the site has caught up, can compute, and has made up for any output and input that it lost. */
    public Optional<String> whyNotReady() {
        Page page = get("/ready");
        return page.ok() ? Optional.empty() : Optional.of(page.text().strip());
    }

    /** The same, but also empty if the site only needs input, since no waiting brings that. */
    public Optional<String> whyNotSettled() {
        return whyNotReady().filter(why -> !needsInput(why));
    }

    /** Whether this reason says that all that is left is for a client to send a dataset again. */
    public static boolean needsInput(String whyNotReady) {
        return whyNotReady.startsWith("needs input:");
    }

    public List<String> liveMachines() {
        Page page = get("/machines");
        return page.ok() ? page.text().lines().toList() : List.of();
    }

    /** How often this coordinator has had to replace its engine. */
    int engineDeaths() {
        String metric = "quorate_engine_exits_total ";
        return get("/metrics")
                .text()
                .lines()
                .filter(line -> line.startsWith(metric))
                .mapToInt(line -> (int) Double.parseDouble(line.substring(metric.length())))
                .sum();
    }

    private Page get(String path) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) URI.create(url() + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            boolean ok = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ok ? connection.getInputStream() : connection.getErrorStream()) {
                return new Page(ok, body == null ? "" : new String(body.readAllBytes(), UTF_8));
            }
        } catch (IOException down) {
            return new Page(false, "its coordinator does not answer");
        }
    }
}
