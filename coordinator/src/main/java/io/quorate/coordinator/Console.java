package io.quorate.coordinator;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.SiteView;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What a site's operator and monitoring can ask over plain HTTP: /metrics, /health, /ready and /machines. */
final class Console {
    // Many times the slowest sync of a working disk.
    private static final long CORE_ANSWERS_SECONDS = 5;

    private final CoreLoop loop;
    private final PrometheusMeterRegistry metrics;

    Console(CoreLoop loop, PrometheusMeterRegistry metrics) {
        this.loop = loop;
        this.metrics = metrics;
    }

    /** Serves until the process ends. */
    void listen(InetSocketAddress address, Executor executor) throws IOException {
        HttpServer server = HttpServer.create();
        try {
            server.bind(address, 0);
        } catch (IOException e) {
            throw new IOException("the console cannot listen on " + address, e);
        }
        server.setExecutor(executor);
        server.createContext("/metrics", exchange -> reply(exchange, HTTP_OK, metrics.scrape()));
        server.createContext("/health", exchange -> probe(exchange, view -> Optional.empty()));
        server.createContext("/ready", exchange -> probe(exchange, Console::whyNotReady));
        server.createContext("/machines", this::listMachines);
        server.start();
    }

    private void probe(HttpExchange exchange, Function<SiteView, Optional<String>> check) throws IOException {
        Optional<String> problem = loop.call(SiteCore::view)
                .thenApply(check)
                .orTimeout(CORE_ANSWERS_SECONDS, SECONDS)
                .exceptionally(failure -> Optional.of("the core thread does not answer"))
                .join();
        reply(exchange, problem.isEmpty() ? HTTP_OK : HTTP_UNAVAILABLE, problem.orElse("ok") + "\n");
    }

    /** Those that are alive, one on each line. */
    private void listMachines(HttpExchange exchange) throws IOException {
        SiteView view = loop.call(SiteCore::view)
                .orTimeout(CORE_ANSWERS_SECONDS, SECONDS)
                .join();
        StringBuilder names = new StringBuilder();
        view.getMachinesList().stream()
                .filter(MachineView::getAlive)
                .forEach(machine -> names.append(machine.getName()).append('\n'));
        reply(exchange, HTTP_OK, names.toString());
    }

    private static Optional<String> whyNotReady(SiteView view) {
        if (!view.getCaughtUp()) {
            return Optional.of("catching up with its peers");
        }
        if (!view.getImpediment().isEmpty()) {
            return Optional.of(view.getImpediment());
        }
        if (!view.getCustody().getRestoring().isEmpty()) {
            return Optional.of("restoring: " + view.getCustody().getRestoring());
        }
        boolean hasMachine = view.getMachinesList().stream().anyMatch(MachineView::getAlive);
        return hasMachine ? Optional.empty() : Optional.of("the engine has no machine");
    }

    private static void reply(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
