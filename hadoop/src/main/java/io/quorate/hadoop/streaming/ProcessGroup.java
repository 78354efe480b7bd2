package io.quorate.hadoop.streaming;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/**
 * A command and all that it starts, in a session of their own. A guard kills them when a pipe from this JVM closes, so
 * none outlives even a JVM that is killed.
 */
final class ProcessGroup {
    /** {@code timeout} and job control make process groups of their own, so it looks for the session's other groups. */
    private static final String GUARD = """
            read -r session || exit
            read -r _
            kill -KILL -- -$session
            for process in /proc/[0-9]*; do
              read -r status < $process/stat || continue
              set -- ${status##*) }
              if [ "$4" = $session ]; then kill -KILL -- -$3; fi
            done
            """;

    /**
     * The shell exits with 0 only once everything that could write to the command's stdout has closed it. Java would
     * otherwise cut that stream off when the command exits, in the middle of what its children still write.
     */
    private static final String WRAPPER = """
            exec > >(exec cat)
            copier=$!
            bash -c "$quorate_command" || exit
            %s
            exec >&-
            wait $copier
            """;

    private static final String DISCARD_INPUT = "cat > /dev/null";
    private static final String REFUSE_INPUT = "if IFS= read -r -n 1 -d '' _; then echo 'The command ended before its"
            + " input did. If that is intended, add -D " + Settings.UNREAD_INPUT + "=true' >&2; exit 1; fi";

    /** Any stage of a pipeline fails it, except by SIGPIPE, with which a later stage says that it has enough. */
    private static final String CHECK_STAGES =
            "\n\nfor s in \"${PIPESTATUS[@]}\"; do case $s in 0|141) ;; *) exit $s;; esac; done; exit $s";

    final Process leader;
    private final Process guard;

    /** The launch file is written, since arguments and variables would be spoilt by a site whose locale is not UTF-8. */
    ProcessGroup(String command, Map<String, String> variables, boolean allowUnreadInput, Path launch, Path folder)
            throws IOException {
        StringBuilder text = new StringBuilder();
        variables.forEach((name, value) ->
                text.append("export ").append(quoted(name + "=" + value)).append('\n'));
        text.append("quorate_command=").append(quoted(command + CHECK_STAGES)).append('\n');
        Files.writeString(launch, text + WRAPPER.formatted(allowUnreadInput ? DISCARD_INPUT : REFUSE_INPUT), UTF_8);

        guard = bare(new ProcessBuilder("setsid", "bash", "-c", GUARD))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            leader = bare(new ProcessBuilder("setsid", "bash", launch.toString()))
                    .directory(folder.toFile())
                    .start();
        } catch (IOException e) {
            guard.destroyForcibly();
            throw e;
        }
        try {
            guard.getOutputStream().write((leader.pid() + "\n").getBytes(UTF_8));
            guard.getOutputStream().flush();
        } catch (IOException e) {
            kill();
            throw e;
        }
    }

    static String sitePath() {
        return Objects.toString(System.getenv("PATH"), "/usr/bin:/bin");
    }

    /** The engine's environment differs between sites, and may hold their secrets. */
    private static ProcessBuilder bare(ProcessBuilder builder) {
        builder.environment().clear();
        builder.environment().put("PATH", sitePath());
        return builder;
    }

    private static String quoted(String word) {
        return "'" + word.replace("'", "'\\''") + "'";
    }

    /** Leaves the streams open, so that what was written can still be read. May be called again. */
    void kill() {
        if (leader.isAlive()) {
            // These include any that have left the group.
            leader.descendants().forEach(ProcessHandle::destroyForcibly);
            leader.toHandle().destroyForcibly();
        }
        try {
            guard.getOutputStream().close();
        } catch (IOException guardIsGone) {
            guard.destroyForcibly();
        }
        guard.onExit().join();
    }
}
