package io.quorate.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.regex.Pattern;

/** Whether a DataNode syncs the blocks of writers that do not ask for it. Only its web page tells. */
public enum DataNodeSync {
    ON,
    OFF,
    /** The page is closed to this user, is not served over plain HTTP, or did not come in time. */
    UNKNOWN;

    private static final int PATIENCE_MILLIS = 3_000;

    /** All of Hadoop's settings take about 200 KB. */
    private static final int PAGE_BYTES = 4 << 20;

    private static final Pattern IS_ON = Pattern.compile(
            "<name>" + Pattern.quote(Store.SYNC_ON_CLOSE) + "</name>\\s*<value>\\s*(?i:true)\\s*</value>");

    public static DataNodeSync at(URI page) {
        try {
            URLConnection connection = page.resolve("/conf").toURL().openConnection();
            connection.setRequestProperty("Accept", "application/xml");
            connection.setConnectTimeout(PATIENCE_MILLIS);
            connection.setReadTimeout(PATIENCE_MILLIS);
            try (InputStream settings = connection.getInputStream()) {
                return in(new String(settings.readNBytes(PAGE_BYTES), UTF_8));
            }
        } catch (IOException closed) {
            return UNKNOWN;
        }
    }

    static DataNodeSync in(String settings) {
        if (IS_ON.matcher(settings).find()) {
            return ON;
        }
        return settings.contains("</configuration>") ? OFF : UNKNOWN;
    }
}
