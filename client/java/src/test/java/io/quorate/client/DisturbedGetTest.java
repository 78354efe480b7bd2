package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test begins in the middle of a get, which has its first part and is downloading the second. */
@Timeout(30)
class DisturbedGetTest extends WithFakeSites {
    private final BlockingQueue<Runnable> held = new LinkedBlockingQueue<>();
    private Path result;
    private Path firstPart;
    private FutureTask<Outcome> get;
    private Thread getter;
    private Runnable rest;

    @BeforeEach
    void beginGet() throws InterruptedException {
        result = folder.resolve("result");
        firstPart = result.resolve("part-r-00000");
        federation.commit("job", "first", "other");
        federation.site("b").parts.clear();
        var serving = liar.download;
        liar.download = (bytes, out) -> {
            if (bytes.toStringUtf8().equals("other")) {
                held.add(() -> serving.accept(bytes, out));
            } else {
                serving.accept(bytes, out);
            }
        };
        Client client = federation.client();
        get = new FutureTask<>(() -> client.get("job", result));
        getter = new Thread(get);
        getter.start();
        rest = held.take();
        liar.download = serving;
        while (!Files.exists(firstPart)) {
            Thread.sleep(5);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"removed", "replaced", "joined"})
    void aPartThatWasDoneIsLookedAtAgain(String fate) throws IOException {
        switch (fate) {
            case "removed" -> Files.delete(firstPart);
            case "replaced" -> {
                Files.move(firstPart, folder.resolve("aside"));
                Files.writeString(firstPart, "wrong");
            }
            default -> Files.writeString(result.resolve("part-r-00002"), "another job's");
        }
        rest.run();
        assertFails(REFUSED, result.toString(), () -> Sites.join(get));
        assertThat(result.resolve("_SUCCESS")).doesNotExist();
    }

    @Test
    void aPartThatWasOnlyTouchedStillCounts() throws IOException {
        Files.setLastModifiedTime(firstPart, FileTime.fromMillis(0));
        rest.run();
        assertThat(Sites.join(get).files())
                .isEqualTo(ResultFolder.verify(federation.verifier, result).files());
    }

    @Test
    void aFolderThatHasTakenThePathIsLeftAlone() throws IOException {
        String[] names = result.toFile().list();
        MoreFiles.deleteRecursively(result);
        Files.createDirectory(result);
        for (String name : names) {
            Files.writeString(result.resolve(name), "wrong");
        }
        rest.run();
        assertFails(REFUSED, "meanwhile", () -> Sites.join(get));
        assertThat(result.toFile().list()).containsExactlyInAnyOrder(".quorate-lock", "part-r-00000");
    }

    @Test
    void anInterruptedGetHasStoppedWhenItThrows() {
        getter.interrupt();
        assertFails(NO_ANSWER, "interrupted", () -> Sites.join(get));
        assertThat(result.toFile().list()).containsExactly("part-r-00000");
        assertRepeatWorks();
    }

    @Test
    void aLockFileThatWasLeftWithContentStopsNobody() throws IOException {
        rest.run();
        var unused = Sites.join(get);
        Files.writeString(result.resolve(".quorate-lock"), "x");
        Files.createFile(result.resolve("_temporary-0123456789abcdef-_SUCCESS"));
        assertRepeatWorks();
    }

    @Test
    void theWaitForAnotherGetEndsAtTheTimeout() {
        assertFails(
                NO_ANSWER,
                "another command",
                () -> federation
                        .client()
                        .getForDriver("job", result, false, new WithheldReceipts(), Duration.ofMillis(500)));
        rest.run();
        assertThat(Sites.join(get).files()).hasSize(2);
    }

    private void assertRepeatWorks() {
        federation.client().get("job", result);
        assertThat(ResultFolder.verify(federation.verifier, result).files()).hasSize(2);
        assertThat(result.toFile().list()).hasSize(4);
    }
}
