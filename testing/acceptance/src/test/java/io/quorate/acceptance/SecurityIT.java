package io.quorate.acceptance;

import static com.google.common.base.Preconditions.checkState;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static io.quorate.acceptance.harness.Intruder.CLIENTS_CALLS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Footprint;
import io.quorate.acceptance.harness.Intruder;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Ports;
import io.quorate.acceptance.harness.SparkRequest;
import io.quorate.acceptance.harness.SparkStranger;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.TomlSettings;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.OfferRequest;
import io.quorate.transport.wire.PeerServiceGrpc;
import io.quorate.transport.wire.SurveyRequest;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Attacks site a of a running lab. docs/operating/security.md says what each test stands for. */
@Order(32)
class SecurityIT {
    private static final int PATIENCE_MILLIS = 60_000;
    private static final byte SPARKS_CALL = 3;
    private static final String SERIALISED_STRING = "\u00ac\u00ed\0\5t\0\1x";

    private static Lab lab;
    private static Path folder;
    private static FederationFile federation;
    private static SiteEntry target;
    private static Identity operator;
    private static Identity submitter;
    private static Identity reader;
    private static Identity revoked;
    private static Identity stranger;
    private static List<Identity> mob;

    private final List<AutoCloseable> opened = new ArrayList<>();

    @BeforeAll
    static void admitAClientOfEachRole() {
        lab = Lab.shared(Labs.CLUSTER);
        folder = lab.home().resolve("sites/a");
        operator = Identity.load(lab.home().resolve(Identity.CLIENT_FOLDER));
        submitter = Identity.create(lab.file("submitter"), "submitter");
        reader = Identity.create(lab.file("reader"), "reader");
        revoked = Identity.create(lab.file("revoked"), "revoked");
        stranger = Identity.create(lab.file("stranger"), operator.name());
        federation = FederationFile.read(lab.home().resolve(FederationFile.NAME))
                .withClient(submitter.member(), ClientRole.SUBMIT)
                .withClient(reader.member(), ClientRole.READ)
                .withClient(revoked.member(), ClientRole.REVOKED);
        mob = IntStream.range(0, 20)
                .mapToObj(each -> Identity.create(lab.file("mob-" + each), "mob-" + each))
                .toList();
        mob.forEach(each -> federation = federation.withClient(each.member(), ClientRole.SUBMIT));
        federation.write(lab.home().resolve(FederationFile.NAME));
        target = new SiteEntry(
                federation.site("a").member(),
                TomlSettings.readPart(
                        folder.resolve("site.toml"), site -> site.required("listen", TomlSettings::address)));
        lab.run("lab kill a:coordinator").expect(0);
        lab.run("lab restart a:coordinator --wait").expect(0);
        lab.put("prey", Map.of("lines", "b a\na\n"));
        lab.commit("prey", "--input prey --job sort --prefer a,b");
    }

    @AfterEach
    void hangUp() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    /** The ports come from the operating system, so one that is added later is attacked too. */
    @Test
    void everyPortRefusesAStrangerOrIsAPageOnLoopback() throws IOException {
        List<String> found = new ArrayList<>();
        for (ProcessHandle process : processes()) {
            for (InetSocketAddress port : Ports.of(process)) {
                String answer = exchange(port, sparkCall());
                if (answer.startsWith("HTTP/")) {
                    assertThat(port.getAddress().isLoopbackAddress()).isTrue();
                    found.add("page");
                } else if (answer.contains("Expected SaslMessage")) {
                    found.add("spark");
                } else {
                    assertThat(answer).as("what %s said", port).isEmpty();
                    found.add(
                            Ports.isExchange(port, folder)
                                    ? "exchange"
                                    : port.getPort() == controlPort().getPort() ? "control" : "port " + port.getPort());
                }
            }
        }
        // The master, the driver's two, and each machine's worker and executor. The console, the master and workers.
        assertThat(found).filteredOn("spark"::equals).hasSize(7);
        assertThat(found).filteredOn("exchange"::equals).hasSize(2);
        assertThat(found).filteredOn("page"::equals).hasSize(4);
        assertThat(found)
                .containsOnly(
                        "spark",
                        "page",
                        "exchange",
                        "control",
                        "port " + target.address().getPort());
    }

    /**
     * Spark asks for its secret only before calls, so every other kind of request is tried too, while a job
     * runs. A call is refused, since it may be a handshake. At any other request the port hangs up.
     */
    @Test
    void theEnginesSparkPortsGiveAStrangerNothingButRefusals() throws IOException {
        Drill drill = new Drill(lab).startAndHold(Drill.Moment.MID_SHUFFLE);
        String block = "shuffle_0_0_0";
        Path keys = folder.resolve("state/engine/engine.properties");
        String application = application();
        List<String> names = new ArrayList<>(List.of(block, "0_0", "/files/../../../../../../../../../.." + keys));
        for (Path file : List.of(keys, JobJar.PATH, Path.of("quorate-engine.jar"))) {
            Stream.of("/files/", "/jars/", "/classes/").forEach(prefix -> names.add(prefix + file.getFileName()));
        }
        List<InetSocketAddress> ports = enginesSparkPorts();

        for (InetSocketAddress port : ports) {
            for (SparkRequest call : List.of(
                    SparkRequest.call(SERIALISED_STRING),
                    SparkRequest.openBlock(application, "0", block),
                    SparkRequest.openBlock(application, "driver", "broadcast_0_piece0"))) {
                assertThat(refusal(port, call, SparkRequest.CALL_FAILURE)).contains("Expected SaslMessage");
            }
            List<SparkRequest> others = new ArrayList<>(List.of(
                    SparkRequest.upload(),
                    SparkRequest.mergedBlock(application),
                    SparkRequest.chunk(0),
                    SparkRequest.oneWay(SERIALISED_STRING)));
            names.forEach(name -> others.add(SparkRequest.stream(name)));
            for (SparkRequest request : others) {
                new SparkStranger(port).expectHangUp(request.frame().toByteArray());
            }
        }

        assertThat(drill.release().expectRightResult().activeSites()).containsExactly("a", "b");
        assertThat(enginesSparkPorts()).containsExactlyInAnyOrderElementsOf(ports);
    }

    @Test
    void theEnginesSparkPortsHangUpOnAnythingButAHandshake() throws IOException {
        for (InetSocketAddress port : enginesSparkPorts()) {
            new SparkStranger(port).expectHangUpOnAnythingButAHandshake();
        }
    }

    @Test
    void refusalsAtSparksPortsDoNotFillTheLogs() throws IOException {
        long before = bytesInSparksLogs();
        for (InetSocketAddress port : enginesSparkPorts()) {
            for (int count = 0; count < 50; count++) {
                exchange(port, sparkCall());
            }
        }

        assertThat(bytesInSparksLogs() - before)
                .as("bytes logged for 50 refusals at each port")
                .isLessThan(50_000);
    }

    @Test
    void theEnginesSparkPortsHangUpOnAStrangersHugeRequest() throws IOException {
        List<InetSocketAddress> buffering = new ArrayList<>();
        for (InetSocketAddress port : enginesSparkPorts()) {
            if (takesTheStartOfAHugeRequest(port)) {
                buffering.add(port);
            }
        }

        assertThat(buffering).as("ports that took 32 MiB from a stranger").isEmpty();
    }

    /** The doctor's warning that a site has no sandbox does not count: a sandbox would not hold the executors. */
    @Test
    void theDoctorNamesAMachineWhoseExecutorCanReadTheSigningKey() throws IOException {
        UserPrincipal owner = Files.getOwner(folder.resolve("identity").resolve(Identity.FILE));
        List<ProcessHandle> executors = processes().stream()
                .filter(process -> Lab.commandLine(process).contains("ExecutorBackend"))
                .toList();
        checkState(!executors.isEmpty(), "site a has no executor");
        for (ProcessHandle executor : executors) {
            checkState(Files.getOwner(Path.of("/proc/" + executor.pid())).equals(owner), "it has another user");
        }

        Finished doctor = lab.run("doctor");

        assertThat((doctor.out() + doctor.err()).lines().filter(line -> line.matches(".*\\ba1\\b.*")))
                .as("what the doctor says of machine a1")
                .anyMatch(line -> line.matches(".*\\bkeys?\\b.*"));
        assertThat(lab.run("sites").out()).contains("the executors on a1, a2 can read the site's private keys");
    }

    @Test
    void theMastersPageOffersNoWayToEndTheEngine() throws IOException {
        InetSocketAddress page = mastersPage();
        String application = application();

        assertThat(get(page, "/")).contains(application).doesNotContain("app/kill");
        post(page, "/app/kill/?terminate=true&id=" + application);
        assertThat(post(page, "/workers/kill/?host=nowhere")).doesNotMatch("(?s)HTTP/1.1 (200|404).*");
        assertThat(get(page, "/json/")).doesNotContain("KILLED");
    }

    @Test
    void everyCallRefusesWhoeverHasNoRightToIt() {
        Set<String> reading = Set.of(
                "Lookup", "List", "Dates", "DescribeJob", "DescribeSite", "Examine", "Download", "DescribeFolder");
        assertThat(refusedTo(stranger, UNAVAILABLE)).containsAll(CLIENTS_CALLS);
        assertThat(refusedTo(revoked, PERMISSION_DENIED)).containsAll(CLIENTS_CALLS);
        assertThat(refusedTo(Identity.load(lab.home().resolve("sites/b/identity")), PERMISSION_DENIED))
                .containsAll(CLIENTS_CALLS);
        assertThat(refusedTo(reader, PERMISSION_DENIED))
                .containsExactlyElementsOf(CLIENTS_CALLS.stream()
                        .filter(call -> !reading.contains(call.getBareMethodName()))
                        .toList());
        assertThat(refusedTo(submitter, PERMISSION_DENIED)).containsExactly(ClientServiceGrpc.getReleaseMethod());
        assertThat(as(operator)
                        .call(PeerServiceGrpc.getDeliverMethod(), ByteString.EMPTY)
                        .getCode())
                .isEqualTo(PERMISSION_DENIED);
    }

    @Test
    void aHighPriorityTakesTheRoleOperate() throws IOException {
        int high = Priority.HIGH.number();
        Receipt receipt = Receipt.parseFrom(Files.readAllBytes(lab.get("prey").resolve("_RECEIPT")));
        Request.Builder request = Request.newBuilder()
                .setSubmitJob(Requests.submitOf(
                        Proposal.parseFrom(receipt.getBinding().getProposal()).getJob()))
                .setAsOperator(true);
        request.getSubmitJobBuilder().setId("pushy").setPriority(high);
        Proposal.Builder job = Proposal.newBuilder().setName(Names.JOB + "pushy");
        job.getJobBuilder().setRequest(sign(submitter, request.build()));

        assertRefused(submitter, job, "takes the role 'operate'");
        assertThat(List.of(
                        as(submitter)
                                .call(
                                        FileServiceGrpc.getChecksumMethod(),
                                        ChecksumFiles.newBuilder()
                                                .setPriority(high)
                                                .build()
                                                .toByteString()),
                        as(submitter)
                                .call(
                                        FileServiceGrpc.getSurveyMethod(),
                                        SurveyRequest.newBuilder()
                                                .setPriority(high)
                                                .build()
                                                .toByteString()),
                        as(submitter)
                                .call(
                                        FileServiceGrpc.getCutMethod(),
                                        CutStripes.newBuilder()
                                                .setPriority(high)
                                                .build()
                                                .toByteString()),
                        as(submitter)
                                .call(
                                        FileServiceGrpc.getPrepareMethod(),
                                        PrepareFiles.newBuilder()
                                                .setPriority(high)
                                                .build()
                                                .toByteString())))
                .extracting(Status::getCode)
                .containsOnly(PERMISSION_DENIED);
    }

    @Test
    void aSignedRequestCountsOnlyForItsSignerItsNameAndItsFederation() throws IOException {
        Request removeOutput = Request.newBuilder()
                .setAsOperator(true)
                .setRemoveOutput(RemoveOutput.newBuilder().setJobId("prey"))
                .build();
        Request removeDataset = Request.newBuilder()
                .setAsOperator(true)
                .setRemoveDataset(RemoveDataset.newBuilder().setName("prey"))
                .build();
        Signed genuine = sign(operator, removeOutput);
        FederationFile twin = FederationFile.create(1, federation.sites(), List.of(operator.member()));
        lab.commit("other", "--input prey --job sort --prefer a,b");

        assertRefused(submitter, outputRemoval("prey", genuine), "only its own requests");
        assertRefused(submitter, outputRemoval("prey", sign(submitter, removeOutput)), "takes the role 'operate'");
        assertRefused(
                submitter,
                Proposal.newBuilder().setName(Names.REMOVAL + "prey").setRemoval(sign(submitter, removeDataset)),
                "takes the role 'operate'");
        assertRefused(
                operator,
                outputRemoval(
                        "prey",
                        sign(
                                operator,
                                removeOutput.toBuilder().clearAsOperator().build())),
                "not signed under the role");
        assertRefused(operator, outputRemoval("other", genuine), "belongs to the name");
        assertRefused(operator, outputRemoval("prey", sign(stranger, removeOutput)), "not signed by a client");
        assertRefused(
                operator,
                outputRemoval("prey", operator.signer(twin.verifier()).sign(removeOutput)),
                "not signed by a client");
        assertRefused(
                operator,
                Proposal.newBuilder().setName(Names.REMOVAL + "prey").setRemoval(genuine),
                "asked for something else");
        Receipt receipt = Receipt.parseFrom(Files.readAllBytes(lab.get("prey").resolve("_RECEIPT")));
        Proposal binding = Proposal.parseFrom(receipt.getBinding().getProposal());
        assertRefused(operator, binding.toBuilder().setName(Names.JOB + "again"), "belongs to the name");
        assertThat(lab.result("other")).isEqualTo("a\nb a\n");
    }

    @Test
    void aStrangersConnectionsCostFewFilesAndThreadsAndKeepNobodyOut() throws IOException {
        ProcessHandle coordinator = process("coordinator");
        ProcessHandle engine = process("engine");
        Footprint coordinatorBefore = Footprint.of(coordinator);
        Footprint engineBefore = Footprint.of(engine);
        var port = new InetSocketAddress(
                target.address().getHost(), target.address().getPort());
        for (int count = 0; count < 1_500; count++) {
            opened.add(connect(port));
        }
        for (int count = 0; count < 250; count++) {
            opened.add(connect(controlPort()));
        }

        assertThat(as(reader)
                        .call(ClientServiceGrpc.getDescribeSiteMethod(), ByteString.EMPTY)
                        .isOk())
                .isTrue();
        assertThat(Footprint.of(coordinator).openFiles()).isLessThan(coordinatorBefore.openFiles() + 700);
        assertThat(Footprint.of(engine).allThreads()).isLessThan(engineBefore.allThreads() + 120);
        lab.commit("besieged", "--input prey --job wordcount --prefer a,b --via a");
    }

    @Test
    void refusalsDoNotFillTheLog() throws IOException {
        Path log = folder.resolve("logs/coordinator.log");
        long before = Files.size(log);
        Intruder member = as(reader);
        for (int count = 0; count < 50; count++) {
            try (Intruder intruder = new Intruder(stranger, target)) {
                intruder.call(ClientServiceGrpc.getDescribeSiteMethod(), ByteString.EMPTY);
            }
            member.call(ClientServiceGrpc.getLookupMethod(), ByteString.copyFromUtf8("\n\u007f"));
        }
        assertThat(Files.size(log) - before).isLessThan(5_000);
    }

    @Test
    void requestsThatSwellInTheHeapDoNotEndTheSite() {
        ProcessHandle coordinator = process("coordinator");
        // Groups of an unknown field that hold one number each, and empty digests.
        ByteString groups = ByteString.copyFromUtf8("{\b\0|".repeat(4_000_000));
        ByteString digests = ByteString.copyFromUtf8("\n\0".repeat(500_000));
        List<Intruder> readers = Stream.generate(() -> as(reader)).limit(8).toList();

        assertThat(readers.parallelStream().map(each -> each.call(ClientServiceGrpc.getLookupMethod(), groups)))
                .noneMatch(Status::isOk);
        assertThat(as(submitter)
                        .call(FileServiceGrpc.getMissingBlobsMethod(), digests)
                        .getDescription())
                .contains("fields");
        assertThat(as(reader)
                        .call(ClientServiceGrpc.getDescribeSiteMethod(), ByteString.EMPTY)
                        .isOk())
                .isTrue();
        assertThat(process("coordinator")).isEqualTo(coordinator);
    }

    /** Each keeps within its own limit of 64 MiB, and together they send more than the coordinator can hold. */
    @Test
    void clientsThatFloodTogetherShareOneBudgetAndKeepNobodyOut() {
        ProcessHandle coordinator = process("coordinator");

        ByteString offer = OfferRequest.newBuilder()
                .setProposal(Proposal.newBuilder()
                        .setRemoval(Signed.newBuilder().setPayload(ByteString.copyFrom(new byte[3_000_000]))))
                .build()
                .toByteString();
        CompletableFuture<Status> modest = as(submitter).leaveUnfinished(ClientServiceGrpc.getOfferMethod(), offer);

        List<CompletableFuture<Status>> flood = mob.stream().map(this::as).toList().parallelStream()
                .flatMap(intruder -> Stream.generate(
                                () -> intruder.leaveUnfinished(ClientServiceGrpc.getOfferMethod(), offer))
                        .limit(20))
                .toList();

        lab.commit("mobbed", "--input prey --job wordcount --prefer a,b --via a");
        assertThat(process("coordinator")).isEqualTo(coordinator);
        // They lie in the network's buffers, which a reading of the heap would miss.
        assertThat(flood.stream().filter(call -> !call.isDone()).count() * offer.size())
                .as("bytes that the site still holds for the flood")
                .isBetween(1L, 256L << 20);
        assertThat(modest).isNotDone();
    }

    @Test
    void aDeliveredLinkDoesNotLeadOutOfTheStore() throws IOException {
        Path outside = lab.write("private", Map.of("ledger", "not for the federation\n"));
        for (String site : federation.federation().sites()) {
            Path store = lab.home().resolve("sites/" + site + "/store");
            Files.createSymbolicLink(store.resolve("door"), outside);
            Files.writeString(Files.createDirectories(store.resolve("delivery")).resolve("bank"), "line\n");
            Files.createSymbolicLink(store.resolve("delivery/window"), outside.resolve("ledger"));
        }

        assertThat(lab.run("dataset adopt stolen door").err()).contains("door is neither");
        assertThat(lab.run("dataset adopt stolen delivery").err()).contains("delivery/window");
        assertThat(lab.run("dataset adopt stolen ../identity").err()).contains("inside the store");
    }

    @Test
    void secretsAreOnlyWhereTheyMustBe() throws IOException {
        String sparks = Files.readString(folder.resolve("spark.secret"));
        String token = find("token=(\\w+)", Lab.read(controlFile()));
        String identity = Lab.read(folder.resolve("identity").resolve(Identity.FILE));
        String signingKey = find("private_signing_key = \"(.+)\"", identity);
        String tlsKey = find("private_tls_key = \"(.+)\"", identity);
        String storeKey = storeKey();

        assertThat(filesWith(storeKey)).containsExactly("engine.properties");
        assertThat(filesWith(new String(HexFormat.of().parseHex(storeKey), ISO_8859_1)))
                .isEmpty();
        assertThat(filesWith(sparks)).containsExactlyInAnyOrder("spark.secret", "engine.properties");
        assertThat(filesWith(token)).containsExactly("control");
        assertThat(filesWith(signingKey)).containsExactly(Identity.FILE);
        assertThat(filesWith(tlsKey)).containsExactly(Identity.FILE);
        List<String> shown = new ArrayList<>();
        for (ProcessHandle process : processes()) {
            shown.add(Lab.commandLine(process));
            assertThat(Lab.read(Path.of("/proc/" + process.pid() + "/environ")))
                    .doesNotContain(signingKey, tlsKey, storeKey);
        }
        for (String path : List.of("/", "/json/", "/environment/")) {
            shown.add(get(mastersPage(), path));
        }
        for (String path : List.of("/metrics", "/api/v1/site", "/api/v1/jobs/prey", "/api/v1/audit")) {
            shown.add(get(addressOf(site().get("console").getAsString()), path));
        }
        assertThat(Stream.of(sparks, token, signingKey, tlsKey, storeKey))
                .noneMatch(secret -> shown.stream().anyMatch(text -> text.contains(secret)));
        String properties = Lab.read(folder.resolve("state/engine/engine.properties"));
        assertThat(Lab.commandLine(process("engine")) + properties.replaceFirst("(?m)^keys\\.file=.*", ""))
                .doesNotContain(folder.resolve("identity").toString());
    }

    @Test
    void aSiteDoesNotStartOnAFileThatLetsItsAssemblerSignAlone() throws IOException {
        Path file = lab.home().resolve(FederationFile.NAME);
        lab.run("lab kill a:coordinator").expect(0);
        try {
            Files.writeString(file, Files.readString(file).replace("faults = 1", "faults = 0"));
            lab.run("lab restart a:coordinator --wait");
            assertThat(Lab.read(folder.resolve("logs/coordinator.log"))).contains("it changes f or the sites");
        } finally {
            federation.write(file);
            lab.run("lab kill a:coordinator");
            lab.run("lab restart a:coordinator --wait").expect(0);
        }
    }

    private List<MethodDescriptor<?, ?>> refusedTo(Identity keys, Status.Code refusal) {
        Intruder intruder = as(keys);
        return CLIENTS_CALLS.stream()
                .filter(call -> intruder.call(call, ByteString.EMPTY).getCode() == refusal)
                .toList();
    }

    private void assertRefused(Identity caller, Proposal.Builder proposal, String reason) {
        ByteString offer =
                OfferRequest.newBuilder().setProposal(proposal).build().toByteString();
        Status answer = as(caller).call(ClientServiceGrpc.getOfferMethod(), offer);
        assertThat(answer.getCode()).isIn(PERMISSION_DENIED, INVALID_ARGUMENT);
        assertThat(answer.getDescription()).contains(reason);
    }

    private Intruder as(Identity keys) {
        Intruder intruder = new Intruder(keys, target);
        opened.add(intruder);
        return intruder;
    }

    private static Signed sign(Identity signer, Request request) {
        return signer.signer(federation.verifier()).sign(request);
    }

    private static Proposal.Builder outputRemoval(String jobId, Signed request) {
        return Proposal.newBuilder().setName(Names.OUTPUT_REMOVAL + jobId).setOutputRemoval(request);
    }

    /** A call in Spark's framing. It is also longer than the engine's token, and ends as a request for a page does. */
    private static byte[] sparkCall() {
        byte[] body = ("x".repeat(100) + "\r\n\r\n").getBytes(ISO_8859_1);
        ByteBuffer frame = ByteBuffer.allocate(21 + body.length);
        return frame.putLong(frame.capacity())
                .put(SPARKS_CALL)
                .putLong(1)
                .putInt(body.length)
                .put(body)
                .array();
    }

    private static String get(InetSocketAddress page, String path) throws IOException {
        return request(page, "GET " + path);
    }

    @CanIgnoreReturnValue
    private static String post(InetSocketAddress page, String path) throws IOException {
        return request(page, "POST " + path);
    }

    private static String request(InetSocketAddress page, String line) throws IOException {
        try (Socket socket = connect(page)) {
            socket.getOutputStream().write((line + " HTTP/1.0\r\nHost: localhost\r\n\r\n").getBytes(ISO_8859_1));
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    private static String bodyOf(String answer) {
        return answer.substring(answer.indexOf("\r\n\r\n"));
    }

    /** The start of the answer, or nothing if the other end hangs up. */
    private static String exchange(InetSocketAddress port, byte[] bytes) throws IOException {
        try (Socket socket = connect(port)) {
            socket.getOutputStream().write(bytes);
            return new String(socket.getInputStream().readNBytes(100), ISO_8859_1);
        } catch (SocketException reset) {
            return "";
        }
    }

    /** Returns the refusal's text, which holds no secret. */
    @CanIgnoreReturnValue
    private static String refusal(InetSocketAddress port, SparkRequest request, int type) throws IOException {
        try (Socket socket = connect(port)) {
            SparkRequest.Answer answer = request.ask(socket);
            assertThat(answer.type()).as("%s said %s", port, answer.text()).isEqualTo(type);
            assertThat(answer.text()).doesNotContain(Files.readString(folder.resolve("spark.secret")), storeKey());
            return answer.text();
        }
    }

    /** It sends far more than the sockets' own buffers hold, and too little to harm the process. */
    private static boolean takesTheStartOfAHugeRequest(InetSocketAddress port) throws IOException {
        byte[] start =
                ByteBuffer.allocate(32 << 20).putLong(1 << 30).put(SPARKS_CALL).array();
        Socket socket = connect(port);
        try (socket) {
            socket.getOutputStream().write(start);
            return true;
        } catch (SocketException reset) {
            return false;
        }
    }

    private static long bytesInSparksLogs() {
        return filesNamed("engine\\.log.*|stderr").stream()
                .mapToLong(log -> log.toFile().length())
                .sum();
    }

    /** The driver's two, and one of each executor. */
    private static List<InetSocketAddress> enginesSparkPorts() throws IOException {
        List<InetSocketAddress> ports = new ArrayList<>();
        for (ProcessHandle process : processes()) {
            if (process.equals(process("engine")) || Lab.commandLine(process).contains("ExecutorBackend")) {
                ports.addAll(Ports.of(process));
            }
        }
        ports.removeIf(port -> port.getPort() == controlPort().getPort() || Ports.isExchange(port, folder));
        assertThat(ports)
                .as(() -> "the engine's Spark ports; its log says: "
                        + Lab.read(folder.resolve("state/engine/engine.log")))
                .hasSize(4);
        return ports;
    }

    private static String application() throws IOException {
        return JsonParser.parseString(bodyOf(get(mastersPage(), "/json/")))
                .getAsJsonObject()
                .getAsJsonArray("activeapps")
                .get(0)
                .getAsJsonObject()
                .get("id")
                .getAsString();
    }

    private static String storeKey() {
        return find("store.key=(\\w{64})", Lab.read(folder.resolve("state/engine/engine.properties")));
    }

    private static List<Path> filesNamed(String pattern) {
        return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(folder.toFile()))
                .filter(file -> file.getName().matches(pattern))
                .map(File::toPath)
                .toList();
    }

    private static Socket connect(InetSocketAddress port) throws IOException {
        Socket socket = new Socket();
        socket.connect(port, PATIENCE_MILLIS);
        socket.setSoTimeout(PATIENCE_MILLIS);
        return socket;
    }

    /** The site is running, so a file may go between its listing and its reading. */
    private static List<String> filesWith(String secret) throws IOException {
        List<String> holders = new ArrayList<>();
        Files.walkFileTree(folder, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                try {
                    if (!Files.isRegularFile(file)
                            || !Files.readString(file, ISO_8859_1).contains(secret)) {
                        return FileVisitResult.CONTINUE;
                    }
                } catch (NoSuchFileException gone) {
                    return FileVisitResult.CONTINUE;
                }
                assertThat(Files.getPosixFilePermissions(file))
                        .allMatch(right -> right.name().startsWith("OWNER"));
                holders.add(file.getFileName().toString());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                return failure instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, failure);
            }
        });
        return holders;
    }

    private static JsonObject site() {
        return lab.describe().getAsJsonArray("sites").get(0).getAsJsonObject();
    }

    private static ProcessHandle process(String role) {
        return site().getAsJsonArray("processes").asList().stream()
                .filter(each -> each.getAsJsonObject().get("role").getAsString().equals(role))
                .flatMap(each ->
                        ProcessHandle.of(each.getAsJsonObject().get("pid").getAsLong()).stream())
                .findFirst()
                .orElseThrow();
    }

    /** With the executors, which are the workers' children. */
    private static List<ProcessHandle> processes() {
        return site().getAsJsonArray("processes").asList().stream()
                .flatMap(each ->
                        ProcessHandle.of(each.getAsJsonObject().get("pid").getAsLong()).stream())
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .distinct()
                .toList();
    }

    private static InetSocketAddress mastersPage() {
        return TomlSettings.readPart(
                folder.resolve("site.toml"), site -> site.required("spark_ui", SecurityIT::addressOf));
    }

    private static InetSocketAddress addressOf(String url) {
        return new InetSocketAddress(URI.create(url).getHost(), URI.create(url).getPort());
    }

    private static Path controlFile() {
        return folder.resolve("machines/driver/control");
    }

    private static InetSocketAddress controlPort() {
        return new InetSocketAddress(
                InetAddress.getLoopbackAddress(), Integer.parseInt(find("port=(\\d+)", Lab.read(controlFile()))));
    }

    private static String find(String pattern, String text) {
        Matcher found = Pattern.compile(pattern).matcher(text);
        assertThat(found.find()).as("a match for %s", pattern).isTrue();
        return found.group(1);
    }
}
