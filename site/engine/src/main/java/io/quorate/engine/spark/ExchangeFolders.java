package io.quorate.engine.spark;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.quorate.engine.task.MachineSettings;
import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of an executor's exchange, which its successor takes over with the prepared outputs in them. A site's executors
 * on one machine have numbered <em>berths</em>, and each holds the lock of the first that it found free. Not thread-safe.
 */
public final class ExchangeFolders {
    private static final Logger LOG = LoggerFactory.getLogger(ExchangeFolders.class);

    public static final String PREFIX = "quorate-exchange-";

    /** Ten minutes at most. By then no successor is coming. */
    private static final int VACANT_SWEEPS = 60;

    /** One on each disk. The first has the locks. */
    private final List<Path> homes;

    private final int berth;

    /** Open until the process ends. */
    @SuppressWarnings("UnusedVariable")
    private final FileChannel lock;

    private final Multiset<Integer> vacancies = HashMultiset.create();

    ExchangeFolders(List<Path> disks, MachineSettings.Owner site) throws IOException {
        String name = PREFIX
                + Digests.hex(Digests.sha256(site.federationId().concat(ByteString.copyFromUtf8(site.site()))))
                        .substring(0, 16);
        homes = disks.stream()
                .map(disk -> outsideApplication(disk).resolve(name))
                .distinct()
                .toList();
        int number = 0;
        FileChannel channel = openLock(number);
        while (channel.tryLock() == null) {
            channel.close();
            channel = openLock(++number);
        }
        berth = number;
        lock = channel;
    }

    /** A standalone worker deletes {@code <local dir>/spark-…/executor-…} with the application, which is the engine. */
    private static Path outsideApplication(Path disk) {
        return Path.of(disk.toAbsolutePath().toString().replaceFirst("/spark-[^/]*/executor-[^/]*$", ""));
    }

    private FileChannel openLock(int number) throws IOException {
        for (Path home : homes) {
            Files.createDirectories(
                    home, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        }
        return FileChannel.open(lockOf(number), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private Path lockOf(int number) {
        return homes.get(0).resolve(number + ".lock");
    }

    private List<Path> foldersOf(int number) {
        return homes.stream()
                .map(home -> home.resolve(Integer.toString(number)))
                .toList();
    }

    List<Path> own() {
        return foldersOf(berth);
    }

    /** Empties the berths that have long been vacant. */
    void sweep() {
        for (int number = 0; Files.exists(lockOf(number)); number++) {
            // Closing any channel to its own lock would release that.
            if (number != berth && foldersOf(number).stream().anyMatch(Files::exists)) {
                sweep(number);
            }
        }
    }

    private void sweep(int number) {
        try (FileChannel other = openLock(number)) {
            if (other.tryLock() == null) {
                vacancies.setCount(number, 0);
            } else if (vacancies.add(number, 1) >= VACANT_SWEEPS) {
                vacancies.setCount(number, 0);
                for (Path folder : foldersOf(number)) {
                    if (Files.exists(folder)) {
                        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("Leaving berth {} to the next sweep", number, e);
        }
    }
}
