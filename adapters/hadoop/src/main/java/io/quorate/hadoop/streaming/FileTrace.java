package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds a file that a command looked for in its folder, that the submitter has, and that was not shipped. It is missing at
 * every site alike, so no vote would notice a command that went on without it. Linux tells only a tracer of a lookup that
 * fails, so the command runs under strace, and this reads the trace. The same goes for a write that a full disk or the sandbox refused.
 * Thread-safe.
 */
public final class FileTrace {
    /** The last thing that the command's shell looks for. A trace without it has broken off, and proves nothing. */
    static final String END = "/quorate-end-of-trace";

    /** In a {@link NameFilter}, it says that the submitter has any file that is not shipped. No path is like it. */
    public static final String ANY_FILE = "//";

    /** The calls that a full disk can refuse, beside those that name a file. */
    private static final String WRITES =
            "write,writev,pwrite64,pwritev,pwritev2,sendfile,splice,copy_file_range,fallocate,ftruncate,fsync,fdatasync";

    /** Names and paths are in hexadecimal. The path is that of a first argument which is an open file. */
    private static final Pattern CALL =
            Pattern.compile("(?<process>\\d+)(?:<(?<program>[^>]*)>)? +(?<call>\\w+)\\((?:\\d+<(?<path>[^>]*)>)?");

    /** Group 1 is the open folder to which the path is relative, if there is one. */
    static final Pattern PATH = Pattern.compile("(?:[( ]\\d++<?+([^>,]*+)[^,]*+, )?\"([^\"]*)\"");

    private static final Pattern REFUSED_WRITE = Pattern.compile(" = -1 (ENOSPC|EDQUOT|EFBIG) ");

    /** The calls that make or change a file. A question such as {@code access} gets the same error, and is no write. */
    private static final Pattern CHANGES = Pattern.compile("open|creat|mkdir|mknod|rename|link|symlink|truncate");

    /** Python and fontconfig save these beside the site's own software if they can, and compute the same without. */
    private static final Pattern CACHES = Pattern.compile("(^|/)(__pycache__|fontconfig)(/|$)|\\.py[co]$");

    /** A command may clear away a scratch file that it then has no need to make. */
    private static final Pattern DELETES = Pattern.compile("unlink|rmdir");

    /** A shell leaves a pattern as it is if no file matches, and the command then looks for that name. */
    private static final Pattern WILDCARD = Pattern.compile("[*?]|\\[.+]");

    private static final Pattern SEPARATOR = Pattern.compile("/(\\.?/)*");

    /** Bounds the memory. It is far more than a filter holds. */
    private static final int MOST_NAMES = 100_000;

    private final NameFilter unshipped;
    private final Set<String> shipped;
    private final String folder;
    private final String nextOnPath;

    /** A shipped script may have lain in a folder below the files that it reads. Group 1 is the name of one. */
    private final Pattern aboveFolder;

    private final Set<String> missed = new TreeSet<>();
    private final Set<String> own = new HashSet<>();

    /** The shipped files that were looked for where the submitter has them, and those that were found in the folder. */
    private final Set<String> misplaced = new TreeSet<>();

    private final Set<String> found = new HashSet<>();

    /** By process, a miss such as {@code ./sort}. It was only a search for that program if the next goes on along the PATH. */
    private final Map<String, String> searches = new HashMap<>();

    private final FolderListings listings;
    private final HiddenFolders hidden;
    private final boolean hasUnshipped;
    private Optional<String> refusedWrite = Optional.empty();
    private Optional<String> writtenOutside = Optional.empty();
    private boolean started;
    private boolean ended;

    /** @param folder the command's, without any link in its path */
    FileTrace(NameFilter unshipped, Collection<String> shipped, Path folder) {
        this.shipped = Set.copyOf(shipped);
        this.unshipped = unshipped;
        this.hasUnshipped = unshipped.mayContain(ANY_FILE);
        this.listings = new FolderListings();
        this.folder = folder + "/";
        this.hidden = new HiddenFolders(this.folder);
        this.aboveFolder = Pattern.compile("(?:%1$s(?:\\.\\./)++|(?!%1$s)%2$s)([^/]*)"
                .formatted(Pattern.quote(this.folder), Pattern.quote(folder.getParent() + "/")));
        this.nextOnPath = folder.resolveSibling(WorkingFolder.COMMANDS).toString();
    }

    /** Whether this machine has the tracer, and lets it trace. */
    public static boolean worksHere() {
        try {
            Process probe = new ProcessBuilder(
                            "strace", "-f", "--seccomp-bpf", "-Y", "-etrace=%file", "-o/dev/null", "true")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            return probe.onExit().join().exitValue() == 0;
        } catch (IOException missing) {
            return false;
        }
    }

    /**
     * What to put before a command. The tracer is no parent of it (-D), so the command ends as it would alone, and the
     * kernel stops it only for calls that name a file, list a folder or write. A choice of statuses keeps each call on one line.
     */
    static List<String> tracer(String output) {
        return List.of(
                "strace",
                "-D",
                "-f",
                "--seccomp-bpf",
                "-q",
                "-xx",
                // The paths of open files, and the names of processes.
                "-y",
                "-Y",
                // A new process or thread is stopped at every call until it makes a traced one, and starts with these.
                "-etrace=%file,set_robust_list,set_tid_address,sigaltstack,?getdents,getdents64," + WRITES,
                "-eraw=" + WRITES,
                "-estatus=successful,failed",
                // Or it would not tell of a process that a signal ends.
                "-esignal=!SIGCHLD",
                "-everbose=none",
                "-o" + output);
    }

    /** Returns at the end of the trace. */
    synchronized void read(InputStream trace) {
        try (BufferedReader lines = new BufferedReader(new InputStreamReader(trace, ISO_8859_1))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                started = true;
                note(line);
            }
        } catch (IOException brokenOff) {
            ended = false;
        }
        searches.values().forEach(name -> remember(missed, name));
    }

    private void note(String line) {
        Matcher call = CALL.matcher(line);
        if (!call.lookingAt()) {
            if (line.endsWith(" +++")) {
                listings.noteEnd(line.split("\\D", 2)[0]);
            }
            return;
        }
        if (line.contains(" = -1 E")) {
            Matcher refusal = REFUSED_WRITE.matcher(line);
            refusedWrite = refusal.find() ? Optional.of(refusal.group(1)) : refusedWrite;
            if (line.contains(" = -1 EROFS ")
                    && CHANGES.matcher(call.group("call")).lookingAt()) {
                noteWriteOutside(line);
            }
        }
        if (!call.group("call").startsWith("getdents")) {
            noteLookups(call.group("process"), call.group("call"), line);
        } else if (folder.equals(decoded(call.group("path")) + "/")) {
            listings.noteListing(call.group("process"), decoded(call.group("program")));
        }
    }

    /** A call that names two files makes the second. */
    private void noteWriteOutside(String line) {
        Optional<String> file = PATH.matcher(line)
                .results()
                .map(path -> decoded(path.group(2)))
                .reduce((first, second) -> second)
                .filter(path -> !CACHES.matcher(path).find());
        writtenOutside = writtenOutside.or(() -> file);
    }

    /** Empty for what the tracer could not tell, or tells in words. */
    private static String decoded(String hexadecimal) {
        return hexadecimal == null || !hexadecimal.startsWith("\\x")
                ? ""
                : new String(HexFormat.of().parseHex(hexadecimal.replace("\\x", "")), UTF_8);
    }

    private void noteLookups(String process, String call, String line) {
        if (line.indexOf('"') < 0) {
            return;
        }
        boolean succeeded = !line.contains(" = -1 ");
        for (Matcher quoted = PATH.matcher(line); quoted.find(); ) {
            String path = decoded(quoted.group(2));
            ended |= path.equals(END);
            if (succeeded && call.equals("execve")) {
                listings.noteProgram(process, new File(resolved(path)));
            }
            if (!path.isEmpty()) {
                boolean followsLinks = !call.startsWith("lstat") && !line.contains("AT_SYMLINK_NOFOLLOW");
                listings.noteLookup(
                        process, call, followsLinks, resolved(path + "/").equals(folder));
            }
            Optional.ofNullable(searches.remove(process))
                    .filter(name -> !continuesSearch(path, name))
                    .ifPresent(name -> remember(missed, name));
            boolean isInOpenFolder = quoted.group(1) != null && !path.startsWith("/");
            if (isInOpenFolder && (path.isEmpty() || !(decoded(quoted.group(1)) + "/").startsWith(folder))) {
                continue;
            }
            String whole = isInOpenFolder ? decoded(quoted.group(1)) + "/" + path : path;
            if (succeeded) {
                listings.noteFound(process, whole);
                hidden.noteFound(resolved(whole));
            } else if (line.contains(" = -1 ENOENT ")
                    && (line.contains("O_CREAT") || call.startsWith("creat") || call.startsWith("mkdir"))) {
                hidden.noteNotMade(resolved(whole));
            }
            noteIfShipped(whole, succeeded);
            submittersFilesAt(whole).forEach(name -> {
                if (succeeded || DELETES.matcher(call).lookingAt()) {
                    remember(own, name);
                } else if (line.contains(" = -1 ENOENT ") && mayBeSearchForProgram(path, name)) {
                    searches.put(process, name);
                } else if (line.contains(" = -1 ENOENT ")) {
                    remember(missed, name);
                }
            });
        }
    }

    private void noteIfShipped(String given, boolean succeeded) {
        String name = given.substring(given.lastIndexOf('/') + 1);
        if (!shipped.contains(name)) {
            return;
        }
        String path = resolved(given);
        if (path.equals(folder + name)) {
            found.add(name);
        } else if (!succeeded
                && (aboveFolder.matcher(path).matches()
                        || unshipped.mayContain(path.substring(0, path.length() - name.length())))) {
            misplaced.add(name);
        }
    }

    private static void remember(Set<String> names, String name) {
        if (names.size() < MOST_NAMES) {
            names.add(name);
        }
    }

    /**
     * The submitter's files that a path leads to: through the command's folder, or by its place on the submitter's disk. For
     * {@code tables/euro} they are the folder and the file, since a command that makes the folder still misses the file.
     */
    private Stream<String> submittersFilesAt(String given) {
        String path = resolved(given);
        Matcher above = aboveFolder.matcher(path);
        if (above.lookingAt()) {
            String name = above.group(1);
            return name.startsWith(WorkingFolder.PREFIX) || name.startsWith(".") || !unshipped.mayContain(name)
                    ? Stream.empty()
                    : Stream.of("../" + name);
        }
        if (!path.startsWith(folder)) {
            int nameStart = path.lastIndexOf('/') + 1;
            return unshipped.mayContain(path.substring(nameStart)) && unshipped.mayContain(path.substring(0, nameStart))
                    ? Stream.of(path)
                    : Stream.empty();
        }
        String relative = path.substring(folder.length());
        String name = relative.split("/", 2)[0];
        if (hasUnshipped && WILDCARD.matcher(name).find()) {
            return Stream.of("./" + name);
        }
        // The folder is HOME too, where programs look for their settings.
        boolean isSetting = given.startsWith("/") && name.startsWith(".");
        return isSetting || !unshipped.mayContain(name)
                ? Stream.empty()
                : Stream.of(name, relative).filter(unshipped::mayContain).map(each -> "./" + each);
    }

    private String resolved(String given) {
        return SEPARATOR.matcher(given.startsWith("/") ? given : folder + given).replaceAll("/");
    }

    /** Whether the tracer has run at all. */
    synchronized boolean hasStarted() {
        return started;
    }

    /** Whether it has followed the command to its end. */
    synchronized boolean isComplete() {
        return ended;
    }

    /** The error with which the system refused a write for lack of room. */
    synchronized Optional<String> refusedWrite() {
        return refusedWrite;
    }

    /** A file that the command could not write, since it lies outside the folders that the sandbox lets it change. */
    synchronized Optional<String> writtenOutside() {
        return writtenOutside.or(hidden::unwrittenFile);
    }

    /** A name that the command makes is its own scratch file. */
    synchronized Optional<String> missedFile() {
        return misses().filter(name -> !isPattern(name)).findFirst();
    }

    /** A shipped file that the command has looked for only where the submitter has it. */
    synchronized Optional<String> misplacedFile() {
        return misplaced.stream().filter(name -> !found.contains(name)).findFirst();
    }

    /** How the command searched its folder, where files of the submitter's are missing. */
    synchronized Optional<String> search() {
        return listings.lister()
                .filter(program -> hasUnshipped)
                .or(() -> misses().filter(this::isPattern).findFirst());
    }

    /** Whether a shell has listed the folder, where files of the submitter's are missing. Most do so without searching it. */
    synchronized boolean mayShellHaveSearched() {
        return hasUnshipped && listings.wasListedByShell();
    }

    private Stream<String> misses() {
        return missed.stream().filter(name -> !own.contains(name));
    }

    private boolean isPattern(String name) {
        return name.startsWith("./") && WILDCARD.matcher(name).find() && !unshipped.mayContain(name.substring(2));
    }

    /** The folder is first on the PATH, so every program is looked for there. */
    private static boolean mayBeSearchForProgram(String path, String name) {
        return name.lastIndexOf('/') == 1
                && name.startsWith("./")
                && path.equals(name)
                && sitePlaces().anyMatch(place -> new File(place, name).isFile());
    }

    private boolean continuesSearch(String path, String name) {
        return Stream.concat(Stream.of(nextOnPath), sitePlaces())
                .anyMatch(place -> path.equals(place + name.substring(1)));
    }

    private static Stream<String> sitePlaces() {
        return Arrays.stream(ProcessGroup.sitePath().split(":")).filter(place -> place.startsWith("/"));
    }
}
