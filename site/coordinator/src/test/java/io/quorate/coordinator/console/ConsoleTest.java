package io.quorate.coordinator.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.quorate.coordinator.phases.PhaseLog;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.site.SiteCore;
import io.quorate.transport.TomlSettings;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who may read the console, over real sockets. The core behind it never answers. */
class ConsoleTest {
    private static final String PASSWORD = "a password: long enough";
    private static final String LOOPBACK = "console = '127.0.0.1:0'\n";
    private static final String ACCESS = """
            [console_access]
            certificate = "chain.pem"
            key = "key.pem"
            password_file = "password"
            """;

    @TempDir
    Path folder;

    private SocketFactory sockets = SocketFactory.getDefault();
    private Optional<Console> console = Optional.empty();

    @AfterEach
    void stop() {
        console.ifPresent(Console::close);
    }

    @ParameterizedTest
    @CsvSource({
        "localhost:9000, 200",
        "127.0.0.1, 200",
        "[::1]:80, 200",
        "proxy.example, 200",
        "rebound.example:7401, 403",
        "127.0.0.1.rebound.example, 403",
        "localhost.rebound.example, 403",
        "0.0.0.0, 403",
        "'', 403"
    })
    void loopbackAnswersOnlyUnderItsOwnNames(String host, int status) throws IOException {
        start(LOOPBACK + "[console_access]\nhost_names = ['proxy.example']");
        assertThat(ask("GET /api/v1/audit", "Host: " + host)).startsWith("HTTP/1.1 " + status);
    }

    @ParameterizedTest
    @CsvSource({
        "GET /, 200",
        "HEAD /console.js, 200",
        "POST /api/v1/jobs, 405",
        "GET /../Console.class, 404",
        "GET /%2e%2e/%2e%2e/simplelogger.properties, 404",
        "GET /api/v2/site, 404",
        "GET /api/v1/site, 503",
        "GET /health, 503"
    })
    void itIsReadOnlyAndEveryAnswerCarriesThePolicy(String request, int status) throws IOException {
        start(LOOPBACK);
        assertThat(ask(request, "Host: localhost"))
                .startsWith("HTTP/1.1 " + status)
                .contains("default-src 'none'", "nosniff");
    }

    @Test
    void metricsAreServedWhileTheCoreIsStuck() throws IOException {
        start(LOOPBACK);
        assertThat(ask("GET /metrics", "Host: localhost")).contains("quorate_core_answers 0");
    }

    @Test
    void withAPasswordEverythingNeedsItAndTls() throws Exception {
        sockets = writeAccessFiles(PASSWORD);
        start(LOOPBACK + ACCESS);
        for (String path : List.of("/", "/metrics", "/health", "/api/v1/audit")) {
            for (String header : List.of("X-None: none", "Authorization: Basic !", basic("ann:wrong"), basic("ann:"))) {
                assertThat(ask("GET " + path, header)).startsWith("HTTP/1.1 401");
            }
        }
        assertThat(ask("GET /api/v1/audit", basic("ann:" + PASSWORD))).startsWith("HTTP/1.1 200");
    }

    @Test
    void beyondLoopbackItDoesNotStartUnguarded() throws Exception {
        String everywhere = "console = '0.0.0.0:7401'\n";
        writeAccessFiles(PASSWORD);
        assertThat(read(everywhere + ACCESS).access()).isPresent();
        assertThatThrownBy(() -> read(everywhere)).hasMessageContaining("needs TLS and a password");
        assertThatThrownBy(() -> read(everywhere + ACCESS.replace("password_file", "#")))
                .hasMessageContaining("console_access.password_file is missing");
        assertThatThrownBy(() -> read(everywhere + ACCESS.replace("key.pem", "chain.pem")))
                .hasMessageContaining("console_access.key is wrong");
        assertThatThrownBy(() -> read(LOOPBACK + "spark_ui = 'javascript:alert(1)'"))
                .hasMessageContaining("spark_ui is wrong");
        Files.writeString(folder.resolve("password"), "short");
        assertThatThrownBy(() -> read(everywhere + ACCESS)).hasMessageContaining("16 characters");
    }

    private ConsoleSettings read(String text) throws IOException {
        return TomlSettings.read(Files.writeString(folder.resolve("site.toml"), text), ConsoleSettings::read)
                .orElseThrow();
    }

    private void start(String text) throws IOException {
        PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        Observer.Core stuck = new Observer.Core() {
            @Override
            public <T> CompletableFuture<T> call(Function<SiteCore, T> question) {
                return CompletableFuture.failedFuture(new TimeoutException());
            }
        };
        Observer observer = new Observer(stuck, metrics);
        Chronicle chronicle = new Chronicle(new Recovered(new TreeMap<>()), InstantSource.system(), Runnable::run);
        console = Optional.of(new Console(
                read(text),
                new ConsoleReports(
                        observer, chronicle, Fixtures.FEDERATION, Optional.empty(), List::of, InstantSource.system()),
                new JobPhases(new PhaseLog(InstantSource.system()), chronicle, Fixtures.FEDERATION, "a"),
                metrics,
                Runnable::run));
    }

    /** By hand, since the JDK's client will not send another Host, nor a crooked path. */
    private String ask(String request, String header) throws IOException {
        try (Socket socket = sockets.createSocket(
                InetAddress.getLoopbackAddress(), console.orElseThrow().port())) {
            socket.getOutputStream()
                    .write((request + " HTTP/1.1\r\n" + header + "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String basic(String pair) {
        return "Authorization: Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8));
    }

    /** Returns sockets that trust the new certificate alone. */
    private SocketFactory writeAccessFiles(String password) throws Exception {
        KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
        X500Name name = new X500Name("CN=console");
        X509Certificate certificate = new JcaX509CertificateConverter()
                .getCertificate(new JcaX509v3CertificateBuilder(
                                name,
                                BigInteger.ONE,
                                Date.from(Instant.EPOCH),
                                Date.from(Instant.parse("2100-01-01T00:00:00Z")),
                                name,
                                keys.getPublic())
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate())));
        writePem("chain.pem", "CERTIFICATE", certificate.getEncoded());
        writePem("key.pem", "PRIVATE KEY", keys.getPrivate().getEncoded());
        Files.writeString(folder.resolve("password"), password + "\n");

        KeyStore trusted = KeyStore.getInstance("PKCS12");
        trusted.load(null, null);
        trusted.setCertificateEntry("console", certificate);
        TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, managers.getTrustManagers(), null);
        return tls.getSocketFactory();
    }

    private void writePem(String file, String label, byte[] content) throws IOException {
        Files.writeString(
                folder.resolve(file),
                "-----BEGIN " + label + "-----\n" + Base64.getMimeEncoder().encodeToString(content) + "\n-----END "
                        + label + "-----\n");
    }
}
