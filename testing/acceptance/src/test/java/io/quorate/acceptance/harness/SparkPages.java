package io.quorate.acceptance.harness;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What a driver's UI or a history server shows of its one application. */
public final class SparkPages implements AutoCloseable {
    private final String server;
    private final Optional<Process> historyServer;

    private SparkPages(String server, Optional<Process> historyServer) {
        this.server = server;
        this.historyServer = historyServer;
    }

    public static SparkPages ofDriver(String host) {
        return new SparkPages("http://" + host + ":4040", Optional.empty());
    }

    /** Starts a history server from the installation's jars alone, as a provider has it. */
    public static SparkPages ofHistory(Path sparkHome, Path events) throws IOException {
        int port;
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = free.getLocalPort();
        }
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx384m",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "-Dspark.history.fs.logDirectory=" + events,
                "-Dspark.history.fs.update.interval=1s",
                "-Dspark.history.ui.port=" + port,
                "-cp",
                sparkHome + "/jars/*",
                "org.apache.spark.deploy.history.HistoryServer");
        java.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        java.redirectErrorStream(true).redirectOutput(Path.of(events + ".log").toFile());
        return new SparkPages("http://127.0.0.1:" + port, Optional.of(java.start()));
    }

    /** The address of a page for people, such as {@code stages/}. */
    public String page(String path) {
        return server + (historyServer.isPresent() ? "/history/" + application() : "") + "/" + path;
    }

    /** An answer of the REST API, such as {@code environment}. */
    public String text(String path) {
        return await(server + "/api/v1/applications/" + application() + "/" + path);
    }

    public List<JsonObject> list(String path) {
        return objects(text(path));
    }

    private String application() {
        String url = server + "/api/v1/applications";
        Lab.awaitUntil(url + " lists the engine", () -> !objects(await(url)).isEmpty());
        return objects(await(url)).get(0).get("id").getAsString();
    }

    private static List<JsonObject> objects(String json) {
        return JsonParser.parseString(json).getAsJsonArray().asList().stream()
                .map(JsonElement::getAsJsonObject)
                .toList();
    }

    private static String await(String url) {
        String[] body = new String[1];
        Lab.awaitUntil(url + " answers", () -> {
            try (InputStream in = URI.create(url).toURL().openStream()) {
                body[0] = new String(in.readAllBytes(), StandardCharsets.UTF_8);
                // A server that is still starting answers with a page for people.
                return body[0].startsWith("[") || body[0].startsWith("{");
            } catch (IOException notYet) {
                return false;
            }
        });
        return body[0];
    }

    @Override
    public void close() {
        historyServer.ifPresent(process -> process.destroyForcibly().onExit().join());
    }
}
