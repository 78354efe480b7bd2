package io.quorate.coordinator.console;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.SiteView;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a site's operator and monitoring can read over HTTP: a page, its facts as JSON, metrics and probes. */
public final class Console implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Console.class);
    private static final Pattern JOB = Pattern.compile("/api/v1/jobs/([^/]+)(/receipt|/time)?");
    private static final Pattern FILE = Pattern.compile("/[a-z]+\\.(html|css|js|svg)");
    private static final Pattern LIMIT = Pattern.compile("limit=([0-9]{1,9})");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");
    private static final int DEFAULT_LIMIT = 100;

    // A request holds a thread while it is read and answered, so callers must be neither slow nor countless.
    private static final Map<String, String> SERVER_LIMITS = Map.of(
            "sun.net.httpserver.maxReqTime", "30",
            "sun.net.httpserver.maxRspTime", "60",
            "jdk.httpserver.maxConnections", "256");

    private final Guard guard;
    private final Observer observer;
    private final ConsoleReports reports;
    private final JobPhases phases;
    private final Gauges gauges;
    private final HttpServer server;

    Console(
            ConsoleSettings settings,
            ConsoleReports reports,
            JobPhases phases,
            PrometheusMeterRegistry metrics,
            Executor executor)
            throws IOException {
        this.reports = reports;
        this.phases = phases;
        guard = new Guard(settings);
        observer = reports.observer();
        gauges = new Gauges(reports, metrics);
        server = bind(settings);
        server.setExecutor(executor);
        server.createContext("/", this::serve);
        server.start();
    }

    /** Serves until it is closed, or the process ends. */
    public static Console listen(
            ConsoleSettings settings,
            CoreLoop loop,
            Chronicle chronicle,
            JobPhases phases,
            DeliveryWatch deliveries,
            Federation federation,
            PrometheusMeterRegistry metrics,
            Executor executor)
            throws IOException {
        ConsoleReports reports = new ConsoleReports(
                new Observer(loop::read, metrics),
                chronicle,
                federation,
                settings.sparkUi(),
                deliveries::reports,
                InstantSource.system());
        return new Console(settings, reports, phases, metrics, executor);
    }

    int port() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static HttpServer bind(ConsoleSettings settings) throws IOException {
        SERVER_LIMITS.forEach(System.getProperties()::putIfAbsent);
        try {
            if (settings.access().isEmpty()) {
                return HttpServer.create(settings.address(), 0);
            }
            HttpsServer server = HttpsServer.create(settings.address(), 0);
            server.setHttpsConfigurator(
                    new HttpsConfigurator(settings.access().get().tls()));
            return server;
        } catch (IOException e) {
            throw new IOException("the console cannot listen on " + settings.address(), e);
        }
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            guard.refusal(exchange.getRequestMethod(), exchange.getRequestHeaders())
                    .orElseGet(() -> answer(exchange.getRequestURI()))
                    .send(exchange);
        }
    }

    private Reply answer(URI uri) {
        String path = Objects.toString(uri.getPath(), "");
        try {
            return switch (path) {
                case "/" -> file("/index.html");
                case "/metrics" -> Reply.text(HTTP_OK, gauges.scrape());
                case "/health" -> probe(view -> Optional.empty());
                case "/ready" -> probe(SiteReport::whyNotReady);
                case "/machines" -> Reply.text(HTTP_OK, liveMachines());
                case "/api/v1/site" -> Reply.json(reports.site(Observer.PATIENCE));
                case "/api/v1/jobs" -> Reply.json(reports.jobs(limit(uri)));
                case "/api/v1/deliveries" ->
                    Reply.json(new ConsoleReports.Nights(reports.deliveries().get()));
                case "/api/v1/preparation" ->
                    Reply.json(PhaseReport.OfPreparation.of(phases.log().latestPreparation()));
                case "/api/v1/audit" -> Reply.json(reports.audit(limit(uri)));
                default -> path.startsWith("/api/") ? job(path) : file(path);
            };
        } catch (Observer.NoAnswer e) {
            return Reply.error(HTTP_UNAVAILABLE, e.getMessage());
        } catch (IOException | RuntimeException | Error e) {
            // The console changes nothing, so its bugs are no reason to stop the site.
            LOG.error("cannot answer {}", ConsoleTexts.oneLine(path), e);
            return Reply.error(HTTP_INTERNAL_ERROR, "a bug in the console; the site's log has it");
        }
    }

    private Reply job(String path) throws Observer.NoAnswer {
        Matcher job = JOB.matcher(path);
        if (!job.matches() || !Names.isValid(job.group(1))) {
            return notFound();
        }
        if ("/time".equals(job.group(2))) {
            return Reply.json(new PhaseReport.OfJob(PhaseReport.of(phases.of(job.group(1)))));
        }
        if (job.group(2) != null) {
            return observer.receipt(job.group(1))
                    .map(receipt -> new Reply(HTTP_OK, "application/octet-stream", receipt))
                    .orElseGet(() -> Reply.error(HTTP_NOT_FOUND, "this site knows of no outcome of that job"));
        }
        return reports.job(job.group(1))
                .map(Reply::json)
                .orElseGet(() -> Reply.error(HTTP_NOT_FOUND, "this site knows no job with that ID"));
    }

    private Reply probe(Function<SiteView, Optional<String>> check) {
        Optional<String> problem;
        try {
            problem = check.apply(observer.siteNow());
        } catch (Observer.NoAnswer e) {
            problem = Optional.of(e.getMessage());
        }
        return Reply.text(problem.isEmpty() ? HTTP_OK : HTTP_UNAVAILABLE, problem.orElse("ok") + "\n");
    }

    private String liveMachines() throws Observer.NoAnswer {
        return observer.siteNow().getMachinesList().stream()
                .filter(MachineView::getAlive)
                .map(machine -> machine.getName() + "\n")
                .collect(Collectors.joining());
    }

    private static Reply file(String path) throws IOException {
        Matcher file = FILE.matcher(path);
        if (!file.matches()) {
            return notFound();
        }
        try (InputStream content = Console.class.getResourceAsStream("page" + path)) {
            return content == null
                    ? notFound()
                    : new Reply(HTTP_OK, TYPES.get(file.group(1)) + "; charset=utf-8", ByteString.readFrom(content));
        }
    }

    private static int limit(URI uri) {
        Matcher limit = LIMIT.matcher(Objects.toString(uri.getQuery(), ""));
        return limit.matches() ? Integer.parseInt(limit.group(1)) : DEFAULT_LIMIT;
    }

    private static Reply notFound() {
        return Reply.error(HTTP_NOT_FOUND, "nothing is here; try /, /api/v1/site, /api/v1/jobs or /metrics");
    }
}
