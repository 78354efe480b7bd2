package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.stub.ServerCallStreamObserver;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What one site sends cannot keep a client busy. Each of these lies once took minutes or hours. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LiarsCostTest extends WithFakeSites {

    @Test
    void aManifestWhoseFilesHaveOneHashCodeDoesNotHoldUpAdopt() {
        deliver(1);
        Manifest.Builder colliding = Manifest.newBuilder();
        for (int index = 0; index < 100_000; index++) {
            colliding.addFilesBuilder().setPath(withOneHashCode(index));
        }
        liar.roots.put("inbox", colliding.build());
        Holding holding = federation.client().adopt("second", "inbox", AMPLE);
        assertThat(holding.holders()).containsExactly("b", "c", "d");
    }

    @Test
    void namesWithOneHashCodeDoNotHoldUpAStatus() {
        federation.commit("job", "x", "y");
        liar.view = JobView.newBuilder()
                .addAllRelatedJobs(IntStream.range(0, 195_000)
                        .mapToObj(LiarsCostTest::withOneHashCode)
                        .toList())
                .build();
        // So that the liar's view is waited for.
        federation.site("d").dark = true;
        assertThat(federation.client().standing("job").current()).containsExactly("job");
    }

    @Test
    void garbageThatComesSteadilyDoesNotHoldUpALargeManifest() {
        deliver(8_000);
        federation.client().adopt("second", "inbox", AMPLE);
        AtomicBoolean heardOut = new AtomicBoolean();
        liar.download = (bytes, out) -> {
            ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) out;
            // Brisk by the client's measure, and within what so many files may take.
            for (int piece = 0; piece < 400 && !call.isCancelled(); piece++) {
                out.onNext(FakeSite.piece(ByteString.copyFrom(new byte[64 << 10])));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
            heardOut.set(!call.isCancelled());
            out.onCompleted();
        };
        // The second site is correct, but never had the dataset.
        federation.site("b").blobs.clear();

        assertThat(federation.client().listFiles("second")).hasSize(8_000);
        assertThat(heardOut).isFalse();
    }

    @Test
    void garbageInPlaceOfAManifestThatNobodyHasEndsWithTheTimeout() {
        deliver(8_000);
        federation.client().adopt("second", "inbox", AMPLE);
        List.of("b", "c", "d").forEach(site -> federation.site(site).blobs.clear());
        AtomicBoolean heardOut = new AtomicBoolean();
        liar.download = (bytes, out) -> {
            ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) out;
            for (int piece = 0; piece < 300 && !call.isCancelled(); piece++) {
                out.onNext(FakeSite.piece(ByteString.copyFrom(new byte[16 << 10])));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
            heardOut.set(!call.isCancelled());
            out.onCompleted();
        };
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "the manifest of dataset second",
                () -> federation.client().submit(JobRequest.of("other", "second", code), Duration.ofSeconds(6)));
        assertThat(heardOut).isFalse();
    }

    @Test
    void aHolderThatSendsSlowlyDoesNotHoldUpGet() {
        String part = "x".repeat(4 << 20);
        federation.commit("job", part, part);
        AtomicBoolean heardOut = new AtomicBoolean();
        liar.download = (bytes, out) -> {
            ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) out;
            for (int offset = 0; offset < bytes.size() && !call.isCancelled(); offset += 64 << 10) {
                out.onNext(FakeSite.piece(bytes.substring(offset, offset + (64 << 10))));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
            heardOut.set(!call.isCancelled());
            out.onCompleted();
        };
        // Its slack is 30 s, so that a busy machine does not make the liar look stalled.
        federation
                .client(new Patience(AMPLE, AMPLE, Duration.ofSeconds(10), AMPLE))
                .get("job", folder.resolve("result"));
        assertThat(heardOut).isFalse();
    }

    @Test
    void aHolderThatSlowsDownDoesNotHoldUpTheOnlyLargePart() {
        federation.commit("job", "x".repeat(16 << 20), "");
        AtomicBoolean heardOut = new AtomicBoolean();
        liar.download = (bytes, out) -> {
            ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) out;
            for (int offset = 0; offset < bytes.size() && !call.isCancelled(); offset += 64 << 10) {
                out.onNext(FakeSite.piece(bytes.substring(offset, offset + (64 << 10))));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(offset < 1 << 20 ? 0 : 150));
            }
            heardOut.set(!call.isCancelled());
            out.onCompleted();
        };
        federation
                .client(new Patience(AMPLE, AMPLE, Duration.ofSeconds(10), AMPLE))
                .get("job", folder.resolve("result"));
        assertThat(heardOut).isFalse();
    }

    private void deliver(int files) {
        Manifest manifest = Manifests.of(IntStream.range(0, files)
                .mapToObj(number ->
                        ManifestFile.newBuilder().setPath("bank-" + number).build())
                .toList());
        federation.sites.values().forEach(site -> site.roots.put("inbox", manifest));
    }

    private static String withOneHashCode(int number) {
        List<String> alike = List.of("Az", "B[", "C<", "D\u001d");
        StringBuilder name = new StringBuilder();
        for (int place = 0; place < 9; place++) {
            name.append(alike.get((number >> (2 * place)) & 3));
        }
        return name.toString();
    }
}
