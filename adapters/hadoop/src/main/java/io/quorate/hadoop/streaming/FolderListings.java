package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a program that lists a command's folder, and so may miss a file without naming it. Two kinds of listing are passed
 * over, since most correct commands make them: a shell's, for any unquoted word such as {@code why?}, and that of Python's
 * importer, which asks for the folder's time first, and of its {@code pkg_resources}. Not thread-safe.
 */
final class FolderListings {
    /** Linux names a process after its program or script, cut to this length. */
    private static final int NAME_CHARACTERS = 15;

    /** What Linux reads of a script to find its interpreter. */
    private static final int FIRST_LINE_BYTES = 256;

    private static final Pattern SHELL = Pattern.compile("(#!\\s*\\S*/)?(ba|da|k|z)?sh(\\s.*)?");
    private static final Pattern PYTHON = Pattern.compile("(#!\\s*\\S*/)?(python|pypy).*");

    /** As it is imported, this module looks for installed packages in the script's folder. */
    private static final String PACKAGE_SEARCH = "/pkg_resources/__init__.py";

    private static final int LISTINGS_OF_PACKAGE_SEARCH = 2;

    /** Bounds the memory. A command runs a few dozen. */
    private static final int MOST_PROGRAMS = 10_000;

    /** Of the processes that have started a program. The tracer does not always notice that their names have changed. */
    private final Map<String, String> names = new HashMap<>();

    /** By the names of their processes. */
    private final Map<String, File> programs = new HashMap<>();

    /** Of those that have listed the folder, since a shell's loop may do so for each line. */
    private final Map<File, String> firstLines = new HashMap<>();

    /** The processes whose last call asked about the folder, and those that then opened it. */
    private final Set<String> asked = new HashSet<>();

    private final Set<String> openedAfterAsking = new HashSet<>();

    /** By process, how many more listings are those of {@link #PACKAGE_SEARCH}. */
    private final Map<String, Integer> searchesLeft = new HashMap<>();

    private Optional<String> lister = Optional.empty();
    private boolean listedByShell;

    /** Call for each program or script that is started. */
    void noteProgram(String process, File file) {
        String name = file.getName().substring(0, Math.min(file.getName().length(), NAME_CHARACTERS));
        names.put(process, name);
        if (programs.size() < MOST_PROGRAMS) {
            programs.put(name, file);
        }
    }

    void noteEnd(String process) {
        names.remove(process);
        searchesLeft.remove(process);
        asked.remove(process);
        openedAfterAsking.remove(process);
    }

    /** Call for each file that a process finds. */
    void noteFound(String process, String path) {
        if (path.endsWith(PACKAGE_SEARCH)) {
            searchesLeft.putIfAbsent(process, LISTINGS_OF_PACKAGE_SEARCH);
        }
    }

    /**
     * Call for each path that a process names.
     *
     * @param followsLinks whether the call does, as the importer's do and those of {@code realpath} do not
     */
    void noteLookup(String process, String call, boolean followsLinks, boolean isFolder) {
        boolean hasAsked = asked.remove(process);
        if (isFolder && call.startsWith("open") && (hasAsked || takeSearch(process))) {
            openedAfterAsking.add(process);
        } else {
            openedAfterAsking.remove(process);
        }
        if (isFolder && followsLinks && (call.contains("stat") || call.contains("access"))) {
            asked.add(process);
        }
    }

    private boolean takeSearch(String process) {
        return searchesLeft.getOrDefault(process, 0) > 0 && searchesLeft.merge(process, -1, Integer::sum) >= 0;
    }

    void noteListing(String process, String nameInTrace) {
        String program = names.getOrDefault(process, nameInTrace);
        String interpreter = Optional.ofNullable(programs.get(program))
                .map(file -> firstLines.computeIfAbsent(file, FolderListings::firstLineOf))
                .filter(line -> line.startsWith("#!") && !line.contains("/env "))
                .orElse(program);
        boolean isImport = PYTHON.matcher(interpreter).matches() && openedAfterAsking.contains(process);
        if (SHELL.matcher(interpreter).matches()) {
            listedByShell = true;
        } else if (!isImport) {
            lister = lister.or(() -> Optional.of(program));
        }
    }

    private static String firstLineOf(File program) {
        try (InputStream content = new FileInputStream(program)) {
            return new String(content.readNBytes(FIRST_LINE_BYTES), ISO_8859_1).split("\n", 2)[0];
        } catch (IOException unreadable) {
            return "";
        }
    }

    boolean wasListedByShell() {
        return listedByShell;
    }

    Optional<String> lister() {
        return lister;
    }
}
