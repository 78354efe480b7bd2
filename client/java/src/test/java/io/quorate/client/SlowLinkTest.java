package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A download may take far longer than a client waits for an answer. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowLinkTest extends WithFakeSites {
    private static final int PIECE_BYTES = 1024;

    private static final Patience PATIENCE =
            new Patience(Duration.ofSeconds(4), AMPLE, Duration.ofMillis(100), Duration.ofSeconds(1));

    @Test
    void partsThatShareASlowLinkAreNotTakenForStalled() {
        federation.client().submit(request("wide").partitions(8), AMPLE);
        federation.commit(
                "wide",
                IntStream.range(0, 8)
                        .mapToObj(part -> Integer.toString(part).repeat(64 * PIECE_BYTES))
                        .toArray(String[]::new));
        RateLimiter link = RateLimiter.create(80);
        for (FakeSite site : federation.sites.values()) {
            site.download = (bytes, out) -> {
                ServerCallStreamObserver<?> call = (ServerCallStreamObserver<?>) out;
                for (int offset = 0; offset < bytes.size() && !call.isCancelled(); offset += PIECE_BYTES) {
                    link.acquire();
                    out.onNext(FakeSite.piece(bytes.substring(offset, offset + PIECE_BYTES)));
                }
                out.onCompleted();
            };
        }
        federation.client(PATIENCE).get("wide", folder.resolve("result"));
        assertThat(folder.resolve("result").resolve(ResultFolder.partName(7))).hasSize(64 * PIECE_BYTES);
    }

    @Test
    void aSiteHearsFromItsClientDuringALongDownload() {
        federation.commit("job", "x".repeat(200 << 16), "");
        federation.site("b").parts.clear();
        FakeSite holder = federation.site("a");
        holder.blobQuestions.set(0);
        holder.download = (bytes, out) -> {
            for (int piece = 0; piece < 200; piece++) {
                out.onNext(FakeSite.piece(bytes.substring(piece << 16, (piece + 1) << 16)));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(holder.blobQuestions.get() == 0 ? 100 : 0));
            }
            out.onCompleted();
        };
        federation.client(PATIENCE).get("job", folder.resolve("result"));
        assertThat(holder.blobQuestions).hasPositiveValue();
    }

    @Test
    void makingADatasetOfAnOutputEndsAtItsTimeoutThoughBytesArrive() {
        federation.commit("job", "x".repeat(8 << 20), "");
        AtomicBoolean sentAll = new AtomicBoolean();
        for (FakeSite site : federation.sites.values()) {
            site.download = (bytes, out) -> {
                for (int piece = 0; piece < 128; piece++) {
                    if (((ServerCallStreamObserver<?>) out).isCancelled()) {
                        return;
                    }
                    out.onNext(FakeSite.piece(bytes.substring(piece << 16, (piece + 1) << 16)));
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
                }
                sentAll.set(true);
                out.onCompleted();
            };
        }
        assertFails(
                QuorateException.Kind.NO_ANSWER,
                "at the timeout",
                () -> federation.client().datasetFromJob("copy", "job", Duration.ofSeconds(3)));
        assertThat(sentAll).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"error", "silence", "wrong bytes"})
    void aHolderThatHasRestartedIsAskedAgainWhenTheOtherGoesDown(String how) {
        federation.commit("job", "x".repeat(8 << 20), "");
        List.of("c", "d").forEach(site -> federation.site(site).parts.clear());
        AtomicBoolean restarted = new AtomicBoolean();
        federation.site("a").download = (bytes, out) -> {
            if (restarted.get()) {
                IntStream.range(0, 128)
                        .forEach(piece -> out.onNext(FakeSite.piece(bytes.substring(piece << 16, (piece + 1) << 16))));
                out.onCompleted();
            } else {
                out.onError(Status.UNAVAILABLE.asException());
            }
        };
        federation.site("b").download = (bytes, out) -> {
            for (int piece = 0; piece < 60 && !restarted.get(); piece++) {
                out.onNext(FakeSite.piece(bytes.substring(piece << 16, (piece + 1) << 16)));
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
            restarted.set(true);
            if (how.equals("error")) {
                out.onError(Status.UNAVAILABLE.asException());
            } else if (how.equals("wrong bytes")) {
                IntStream.range(60, 128)
                        .forEach(piece -> out.onNext(FakeSite.piece(ByteString.copyFrom(new byte[1 << 16]))));
                out.onCompleted();
            }
        };
        federation.client(PATIENCE).get("job", folder.resolve("result"));
        assertThat(folder.resolve("result").resolve(ResultFolder.partName(0))).hasSize(8 << 20);
    }
}
