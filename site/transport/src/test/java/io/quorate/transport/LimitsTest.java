package io.quorate.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.wire.Decision;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.FileServiceGrpc;
import io.quorate.transport.wire.ListRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.SurveyReply;
import io.quorate.transport.wire.SurveyRequest;
import io.quorate.transport.wire.UploadPiece;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One caller at its limit costs the site little, and the others nothing. */
class LimitsTest {
    private static final HostAndPort ANY_PORT = HostAndPort.fromParts("127.0.0.1", 0);
    private static final BlobDigests NO_BLOBS = BlobDigests.getDefaultInstance();

    /** Which one depends on whether the client was reading or writing at that moment. */
    private static final List<Status.Code> HUNG_UP = List.of(Status.Code.UNAVAILABLE, Status.Code.UNKNOWN);

    @TempDir
    Path folder;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private final Semaphore surveysBegun = new Semaphore(0);
    private final Semaphore answered = new Semaphore(0);
    private final CompletableFuture<Void> diskAnswers = new CompletableFuture<>();
    private volatile BlobDigests blobsReply = NO_BLOBS;
    private Identity site;
    private Identity flooder;
    private Identity teller;
    private Identity revoked;
    private Members members;
    private Server server;

    @BeforeEach
    void serve() throws IOException {
        site = Identity.create(folder.resolve("a"), "a");
        flooder = Identity.create(folder.resolve("flooder"), "flooder");
        teller = Identity.create(folder.resolve("teller"), "teller");
        revoked = Identity.create(folder.resolve("revoked"), "revoked");
        FederationFile file = FederationFile.create(
                        0, List.of(new SiteEntry(site.member(), ANY_PORT)), List.of(flooder.member(), teller.member()))
                .withClient(revoked.member(), ClientRole.REVOKED);
        members = new Members(file);
        server = Servers.builder(site, members, ANY_PORT, 256 << 20, access -> {})
                .addService(Servers.forClients(new LargeDecisions()))
                .addService(Servers.forClients(new FileServiceGrpc.FileServiceImplBase() {
                    @Override
                    public void missingBlobs(BlobDigests request, StreamObserver<BlobDigests> reply) {
                        reply.onNext(blobsReply);
                        reply.onCompleted();
                    }

                    @Override
                    public StreamObserver<UploadPiece> upload(StreamObserver<Nothing> reply) {
                        throw new StackOverflowError();
                    }

                    @Override
                    public void survey(SurveyRequest request, StreamObserver<SurveyReply> reply) {
                        if (request.getRoot().equals("bug")) {
                            throw new StackOverflowError();
                        }
                        if (request.getRoot().equals("slow")) {
                            surveysBegun.release();
                            diskAnswers.join();
                        }
                        reply.onNext(SurveyReply.getDefaultInstance());
                        reply.onCompleted();
                    }
                }))
                .build()
                .start();
    }

    @AfterEach
    void stop() throws Exception {
        diskAnswers.complete(null);
        for (AutoCloseable each : opened) {
            each.close();
        }
        server.shutdownNow();
    }

    @Test
    void anErrorInAHandlerFailsThatCallAloneAndFreesItsPlace() {
        ManagedChannel channel = connect(teller);
        SurveyRequest bug = SurveyRequest.newBuilder().setRoot("bug").build();
        var upload = FileServiceGrpc.getUploadMethod();
        for (int call = 0; call <= CallRule.of(upload).atOnce(); call++) {
            assertThatThrownBy(() -> ClientCalls.blockingUnaryCall(
                            channel, upload, CallOptions.DEFAULT, UploadPiece.getDefaultInstance()))
                    .hasMessageStartingWith("UNKNOWN");
        }
        assertThatThrownBy(() -> files(channel).survey(bug)).hasMessageStartingWith("UNKNOWN");
        assertThat(files(channel).survey(SurveyRequest.getDefaultInstance())).isNotNull();
    }

    @Test
    void aFloodOfHandshakesPushesOutOnlyItsOwn() throws IOException {
        Socket slowMember = dialFrom("127.0.0.2");
        List<Socket> flood = new ArrayList<>();
        while (flood.size() < Doorman.MAX_HANDSHAKES + 50) {
            flood.add(dialFrom("127.0.0.3"));
        }

        flood.get(0).setSoTimeout(20_000);
        assertThat(flood.get(0).getInputStream().read()).isEqualTo(-1);
        slowMember.setSoTimeout(200);
        assertThatThrownBy(() -> slowMember.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        assertThat(files(connect(teller)).missingBlobs(NO_BLOBS)).isEqualTo(NO_BLOBS);
    }

    @Test
    void aMembersOldestConnectionMakesRoomForItsNewest() throws InterruptedException {
        ManagedChannel others = connect(teller);
        files(others).missingBlobs(NO_BLOBS);
        List<ManagedChannel> own = Stream.generate(() -> connect(revoked))
                .limit(Doorman.MAX_PER_OTHER + 1)
                .toList();
        own.forEach(channel ->
                assertThatThrownBy(() -> files(channel).missingBlobs(NO_BLOBS)).hasMessageContaining("is revoked"));

        CountDownLatch closed = new CountDownLatch(1);
        own.get(0).notifyWhenStateChanged(ConnectivityState.READY, closed::countDown);
        assertThat(closed.await(30, SECONDS)).isTrue();
        assertThat(others.getState(false)).isEqualTo(ConnectivityState.READY);
    }

    @Test
    void hangingUpFreesNoPlaceWhileTheHandlerHoldsAThread() throws InterruptedException {
        ManagedChannel channel = connect(flooder);
        SurveyRequest slow = SurveyRequest.newBuilder().setRoot("slow").build();
        for (int call = 0; call < CallRule.of(FileServiceGrpc.getSurveyMethod()).atOnce(); call++) {
            Future<?> survey = FileServiceGrpc.newFutureStub(channel).survey(slow);
            assertThat(surveysBegun.tryAcquire(60, SECONDS)).isTrue();
            survey.cancel(true);
        }

        assertThatThrownBy(() -> files(connect(flooder)).survey(SurveyRequest.getDefaultInstance()))
                .hasMessageContaining("UNAVAILABLE: client flooder has 32 such calls open")
                .matches(Busy::explains);
        assertThat(files(connect(teller)).survey(SurveyRequest.getDefaultInstance()))
                .isNotNull();
    }

    @Test
    void callsThatHaveEndedHoldNothing() {
        var files = files(connect(flooder));
        for (int call = 0; call < 200; call++) {
            assertThat(files.missingBlobs(ofBytes(1_000_000))).isEqualTo(NO_BLOBS);
        }
    }

    @Test
    void aRequestOverItsSizeEndsTheConnection() {
        assertThatThrownBy(() -> files(connect(flooder)).missingBlobs(ofBytes(8 << 20)))
                .satisfies(error ->
                        assertThat(Status.fromThrowable(error).getCode()).isIn(HUNG_UP));
    }

    @Test
    void requestsThatAreNeverFinishedCannotHoldMoreThanTheShare() throws Exception {
        ManagedChannel channel = connect(flooder);
        BlobDigests request = ofBytes(1_000_000);
        // gRPC would keep a call's only message back until the call is finished.
        var asStream = FileServiceGrpc.getMissingBlobsMethod().toBuilder()
                .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                .build();
        CompletableFuture<Status> ended = new CompletableFuture<>();
        for (long sent = 0; sent < Rationer.MAX_HELD_BYTES + (4 << 20); sent += request.getSerializedSize()) {
            var call = channel.newCall(asStream, CallOptions.DEFAULT);
            call.start(
                    new ClientCall.Listener<>() {
                        @Override
                        public void onClose(Status status, Metadata trailers) {
                            ended.complete(status);
                        }
                    },
                    new Metadata());
            call.sendMessage(request);
        }
        ended.completeOnTimeout(Status.OK, 30, SECONDS);

        assertThat(ended.get().getCode()).isIn(HUNG_UP);
        assertThat(files(connect(teller)).missingBlobs(request)).isEqualTo(NO_BLOBS);
    }

    @Test
    void aReplyThatWouldSwellInTheCallersHeapIsRefused() {
        blobsReply = BlobDigests.newBuilder()
                .addAllDigests(Collections.nCopies(1_000_000, ByteString.EMPTY))
                .build();

        assertThatThrownBy(() -> files(connect(teller)).missingBlobs(NO_BLOBS).getDigestsCount())
                .hasStackTraceContaining("fields");
    }

    @Test
    void aClientThatLosesRightsLosesItsOpenCallsAndNoOtherDoes() throws Exception {
        members.follow(members.file().withClient(teller.member(), ClientRole.SUBMIT));
        SurveyRequest slow = SurveyRequest.newBuilder().setRoot("slow").build();
        Future<?> ofRevoked = FileServiceGrpc.newFutureStub(connect(flooder)).survey(slow);
        Future<?> ofPromoted = FileServiceGrpc.newFutureStub(connect(teller)).survey(slow);
        assertThat(surveysBegun.tryAcquire(2, 60, SECONDS)).isTrue();

        members.follow(members.file()
                .withClient(flooder.member(), ClientRole.REVOKED)
                .withClient(teller.member(), ClientRole.OPERATE));
        diskAnswers.complete(null);

        assertThatThrownBy(() -> ofRevoked.get(60, SECONDS)).isInstanceOf(ExecutionException.class);
        assertThat(ofPromoted.get(60, SECONDS)).isNotNull();
    }

    @Test
    void listsThatAreNotReadHoldNoMoreThanTheShareAndNoneEndsShort() throws Exception {
        var stub = ClientServiceGrpc.newBlockingStub(connect(flooder)).withDeadlineAfter(120, SECONDS);
        List<Iterator<Decision>> lists = new ArrayList<>();
        while (lists.size() < 6) {
            lists.add(stub.list(ListRequest.getDefaultInstance()));
            assertThat(answered.tryAcquire(60, SECONDS)).isTrue();
        }

        int refused = 0;
        for (Iterator<Decision> list : lists) {
            try {
                assertThat(Iterators.size(list)).isEqualTo(LargeDecisions.COUNT);
            } catch (StatusRuntimeException refusal) {
                assertThat(refusal).matches(Busy::explains);
                refused++;
            }
        }
        assertThat(refused).isBetween(1, lists.size() - 1);
        assertThat(Iterators.size(stub.list(ListRequest.getDefaultInstance()))).isEqualTo(LargeDecisions.COUNT);
    }

    /** More of them than a client's window takes unread. */
    private final class LargeDecisions extends ClientServiceGrpc.ClientServiceImplBase {
        static final int COUNT = 9;

        private final Decision large = Decision.newBuilder()
                .setProposal(ByteString.copyFrom(new byte[4 << 20]))
                .build();

        @Override
        public void list(ListRequest request, StreamObserver<Decision> reply) {
            Collections.nCopies(COUNT, large).forEach(reply::onNext);
            reply.onCompleted();
            answered.release();
        }
    }

    private static BlobDigests ofBytes(int bytes) {
        return BlobDigests.newBuilder()
                .addDigests(ByteString.copyFrom(new byte[bytes]))
                .build();
    }

    private Socket dialFrom(String origin) throws IOException {
        Socket socket = new Socket(ANY_PORT.getHost(), server.getPort(), InetAddress.getByName(origin), 0);
        opened.add(socket);
        return socket;
    }

    private ManagedChannel connect(Identity self) {
        HostAndPort address = HostAndPort.fromParts(ANY_PORT.getHost(), server.getPort());
        ManagedChannel channel = Channels.toSite(self, new SiteEntry(site.member(), address));
        opened.add(channel::shutdownNow);
        return channel;
    }

    private static FileServiceGrpc.FileServiceBlockingStub files(ManagedChannel channel) {
        return FileServiceGrpc.newBlockingStub(channel).withDeadlineAfter(60, SECONDS);
    }
}
