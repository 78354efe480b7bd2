package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs GNU {@code find} as this process's user. */
final class FileSearch {
    /** A search is repeated only after so many times as long as it took. */
    static final int REST_PER_SEARCH_TIME = 20;

    private FileSearch() {}

    static Object user() throws IOException {
        return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    }

    /** Returns what the expression prints, cut at its zero bytes. It stays on the file system of each top. */
    static List<String> run(List<Path> tops, String expression) throws IOException {
        if (tops.isEmpty()) {
            return List.of();
        }
        List<String> command = new ArrayList<>(List.of("find"));
        tops.forEach(top -> command.add(top.toString()));
        command.addAll(Splitter.on(' ').splitToList("-xdev " + expression));
        Process find = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String listing = new String(find.getInputStream().readAllBytes(), UTF_8);
        // It exits with 1 for any folder that it may not read.
        if (find.onExit().join().exitValue() > 1) {
            throw new IOException("GNU find did not finish its search of this machine's files");
        }
        return Splitter.on('\0').omitEmptyStrings().splitToList(listing);
    }
}
