package io.quorate.store;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever can write to a local store swaps a folder for a link while the site works in that folder. */
class LinkRaceTest {
    private interface Change {
        void make(Volume volume) throws IOException;
    }

    @TempDir
    Path folder;

    @Test
    void aDeletionNeverLandsOutsideTheStore() throws IOException {
        raceAtEveryStep(volume -> volume.delete("outputs/job/part"));
    }

    @Test
    void norDoesTheDeletionOfAFolder() throws IOException {
        raceAtEveryStep(volume -> volume.delete("outputs/job/inner"));
    }

    @Test
    void norDoesANewFile() throws IOException {
        raceAtEveryStep(volume -> volume.create("outputs/job/new").close());
    }

    @Test
    void norDoesANewFolder() throws IOException {
        raceAtEveryStep(volume -> volume.create("outputs/job/new/file").close());
    }

    @Test
    void aRenameReplacesNoFileOutside() throws IOException {
        raceAtEveryStep(volume -> volume.move("draft", "outputs/job/part"));
    }

    @Test
    void aRenameTakesNoFileFromOutside() throws IOException {
        raceAtEveryStep(volume -> volume.move("outputs/job/part", "stolen"));
    }

    @Test
    void aListingShowsNoNameFromOutside() throws IOException {
        Path outside = Files.createDirectory(folder.resolve("outside"));
        Files.createFile(outside.resolve("merger"));
        Files.createFile(outside.resolve("takeover"));
        List<String> names = List.of(outside.toFile().list());
        // The bank knows the first name. Its link is there when the folder is opened, but not when that is checked.
        Path base = folder.resolve("store");
        Path bank = Files.createSymbolicLink(
                Files.createDirectories(base.resolve("night")).resolve("bank"), outside);
        Path aside = Files.createDirectory(base.resolve("aside"));
        Files.createFile(aside.resolve(names.get(0)));

        List<StoredFile> listed = new LocalVolume(base).list("night", swapping(bank, aside, Set.of(2, 3)));

        assertThat(listed).map(StoredFile::path).doesNotContain("bank/" + names.get(1));
    }

    @Test
    void norASize() throws IOException {
        Path outside = Files.createDirectory(folder.resolve("outside"));
        Path base = folder.resolve("store");
        Path bank = Files.createDirectories(base.resolve("night/bank"));
        for (String name : List.of("one", "two")) {
            Files.writeString(outside.resolve(name), "ledger");
            Files.createFile(bank.resolve(name));
        }
        Path link = Files.createSymbolicLink(base.resolve("link"), outside);

        List<StoredFile> listed = new LocalVolume(base).list("night", swapping(bank, link, Set.of(3)));

        assertThat(listed).map(StoredFile::lengthBytes).containsExactly(0L, 0L);
    }

    /** A listing counts each folder and file as it goes, which gives the race its moments. */
    private static FileListLimit swapping(Path one, Path other, Set<Integer> moments) {
        return new FileListLimit("night", Long.MAX_VALUE) {
            private int moment;

            @Override
            void requireRoomFor(long bytes) {
                try {
                    if (moments.contains(++moment)) {
                        Path aside = Files.move(one, other.resolveSibling("swapping"));
                        Files.move(other, one);
                        Files.move(aside, other);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }

    @Test
    void writersThatMakeTheSameFolderAtOnceAllKeepTheirFiles() throws Exception {
        int writers = 8;
        int jobs = 50;
        Volume volume = new LocalVolume(folder);
        CyclicBarrier together = new CyclicBarrier(writers);
        ExecutorService threads = Executors.newFixedThreadPool(writers);
        try {
            for (int job = 0; job < jobs; job++) {
                String parts = "outputs/" + job + "/parts/";
                Callable<Boolean> write = () -> {
                    volume.create(parts + together.await()).close();
                    return true;
                };
                for (Future<Boolean> written : threads.invokeAll(Collections.nCopies(writers, write))) {
                    written.get();
                }
            }
        } finally {
            threads.shutdown();
        }
        assertThat(volume.list("outputs")).hasSize(writers * jobs);
        assertThat(folder.toFile().list()).containsExactly("outputs");
    }

    private void raceAtEveryStep(Change change) throws IOException {
        Path outside = fill(folder.resolve("outside"));
        for (int moment = 1; ; moment++) {
            Path base = folder.resolve("store-" + moment);
            Path job = fill(base.resolve("outputs/job"));
            Files.createFile(base.resolve("draft"));
            Racer racer = new Racer(base, job, outside);
            Volume volume = new LocalVolume(Reflection.newProxy(Path.class, racer));

            racer.usesLeft = moment;
            try {
                change.make(volume);
            } catch (IOException refused) {
                assertThat(racer.usesLeft)
                        .as("refused without a swap: %s", refused)
                        .isNotPositive();
            }

            String what = "what is outside, after a swap at step " + moment;
            assertThat(outside.toFile().list()).as(what).containsExactlyInAnyOrder("part", "inner");
            assertThat(outside.resolve("part")).as(what).hasContent("ledger");
            assertThat(outside.resolve("inner/part")).as(what).hasContent("ledger");
            if (racer.usesLeft > 0) {
                checkState(moment > 1, "the volume never used its path, so nothing raced it");
                return;
            }
        }
    }

    private static Path fill(Path folder) throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("inner")).resolve("part"), "ledger");
        Files.writeString(folder.resolve("part"), "ledger");
        return folder;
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
