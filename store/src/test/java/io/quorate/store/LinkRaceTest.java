package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whoever can write to a local store swaps a folder for a link while the site works in that folder. */
class LinkRaceTest {
    @TempDir
    Path folder;

    @Test
    @ExpectedToFail(
            value = "a deletion follows a link that is swapped in after its path was checked",
            withExceptions = AssertionError.class)
    void aDeletionNeverLandsOutsideTheStore() throws IOException {
        Path outside = Files.createDirectory(folder.resolve("outside"));
        Path ledger = Files.createFile(outside.resolve("part"));
        for (int moment = 1; ; moment++) {
            Path base = folder.resolve("store-" + moment);
            Path job = Files.createDirectories(base.resolve("outputs/job"));
            Files.createFile(job.resolve("part"));
            Racer racer = new Racer(base, job, outside);
            Volume volume = new LocalVolume(Reflection.newProxy(Path.class, racer));

            racer.usesLeft = moment;
            try {
                volume.delete("outputs/job/part");
            } catch (IOException refused) {
                // That is one right answer.
            }

            assertThat(ledger)
                    .as("a file outside, after a swap at step %d", moment)
                    .exists();
            if (racer.usesLeft > 0) {
                checkState(moment > 1, "the volume never used its path, so nothing raced it");
                return;
            }
        }
    }

    /** Stands in for the store's own path, and swaps the link in at a chosen use of it. So the race needs no luck. */
    private static final class Racer implements InvocationHandler {
        private final Path base;
        private final Path victim;
        private final Path outside;
        int usesLeft;

        Racer(Path base, Path victim, Path outside) {
            this.base = base;
            this.victim = victim;
            this.outside = outside;
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().matches("toAbsolutePath|normalize")) {
                return proxy;
            }
            if (--usesLeft == 0) {
                Files.move(victim, victim.resolveSibling("aside"));
                Files.createSymbolicLink(victim, outside);
            }
            try {
                return method.invoke(base, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }
    }
}
