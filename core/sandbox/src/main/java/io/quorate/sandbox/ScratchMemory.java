package io.quorate.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.quorate.api.AdapterContext;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The file system in memory that takes all that a child writes. It refuses no write, since a task can hide that error and
 * go on. Instead {@link ConfinedProcess} ends a child that holds more than its job's size.
 */
public final class ScratchMemory {
    /** Eight times a streaming job's split. */
    private static final int USUAL_MIB = 1024;

    /** In the outer layer. Every host has this folder, no overlay lies above it, and a child has its own. */
    static final Path TOP = Path.of("/dev/pts");

    /** Holds what the child has written outside its scratch folders. */
    static final Path CHANGES = TOP.resolve("changes");

    /** Without any size, Linux would not count what is used. If memory runs out, the child is the first to be killed. */
    static final String MOUNT = "mount -n -t tmpfs -o size=4096p,nr_inodes=1024g,mode=700 scratch " + TOP + "\n"
            + "echo 1000 > /proc/self/oom_score_adj\n";

    private static final Pattern UNLIMITED_FILES = Pattern.compile("Max file size +unlimited");

    private final Path outerRoot;

    /** @param pid of a process in the outer layer */
    ScratchMemory(long pid) {
        outerRoot = Path.of("/proc/" + pid + "/root");
    }

    /**
     * What the job asks for, and room for a mapper's and a combiner's copies of its shipped files.
     *
     * @throws IllegalArgumentException with a line for the submitter
     */
    public static long sizeBytes(Map<String, String> parameters, Collection<Path> shipped) {
        String text = parameters.getOrDefault(AdapterContext.SCRATCH_MIB, Integer.toString(USUAL_MIB));
        if (!text.matches("[1-9][0-9]{0,8}")) {
            throw new IllegalArgumentException(
                    AdapterContext.SCRATCH_MIB + " must be a number of MiB, not '" + text + "'");
        }
        return (Long.parseLong(text) << 20)
                + 2 * shipped.stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** The whole machine's, with its swap. */
    public static long freeBytes() throws IOException {
        String memory = Files.readString(Path.of("/proc/meminfo"));
        return (numberAfter("MemAvailable:", memory) + numberAfter("SwapFree:", memory)) << 10;
    }

    /** Throws unless the machine could hold so much now. */
    public static void requireRoom(long bytes) throws IOException {
        if (!UNLIMITED_FILES
                .matcher(Files.readString(Path.of("/proc/self/limits")))
                .find()) {
            throw new IOException(
                    "the machine limits the size of files, and a task could hide a write that this refuses."
                            + " Start its executor with ulimit -f unlimited");
        }
        long freeBytes = freeBytes();
        if (freeBytes < bytes) {
            throw new IOException(("a task of this job may hold %,d MiB of scratch files in memory, and the machine has"
                            + " %,d MiB of memory and swap free. Add some, or submit the job with a lower %s")
                    .formatted(bytes >> 20, freeBytes >> 20, AdapterContext.SCRATCH_MIB));
        }
    }

    static Optional<String> obstacle() throws IOException {
        Path policy = Path.of("/proc/sys/vm/overcommit_memory");
        return Files.readAllLines(policy).equals(List.of("2"))
                ? Optional.of("vm.overcommit_memory is 2, so Linux may refuse a task's write unseen; set it to 0")
                : Optional.empty();
    }

    /** How many processes of the whole machine Linux has killed for lack of memory. */
    static long kills() throws IOException {
        return numberAfter("oom_kill", Files.readString(Path.of("/proc/vmstat")));
    }

    private static long numberAfter(String name, String text) throws IOException {
        Matcher line = Pattern.compile("(?m)^" + name + " +(\\d+)").matcher(text);
        if (!line.find()) {
            throw new IOException("this kernel does not report " + name);
        }
        return Long.parseLong(line.group(1));
    }

    Path fromOutside(Path inOuterLayer) {
        return Path.of(outerRoot + inOuterLayer.toString());
    }

    /** 0 once the child has ended. */
    long usedBytes() {
        File top = fromOutside(TOP).toFile();
        long totalBytes = top.getTotalSpace();
        long freeBytes = top.getFreeSpace();
        return freeBytes == 0 ? 0 : totalBytes - freeBytes;
    }

    /** Differs from an earlier list if anything has been changed or left outside the scratch folders. */
    List<String> listChanges() throws IOException {
        List<String> entries = new ArrayList<>();
        try (Stream<Path> all = Files.walk(fromOutside(CHANGES))) {
            for (Path path : all.toList()) {
                String names = Files.isDirectory(path, NOFOLLOW_LINKS) ? "unix:mode" : "unix:mode,size,ctime";
                entries.add(path + " " + new TreeMap<>(Files.readAttributes(path, names, NOFOLLOW_LINKS)));
            }
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return entries;
    }
}
