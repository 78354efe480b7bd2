package io.quorate.acceptance.portable;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** A line is {@code jdk:} and a {@link JdkProbe}, or a command, which gets the line "euro" as a streaming mapper would. */
final class LineAnswers {
    private LineAnswers() {}

    static String of(String line) throws IOException, InterruptedException {
        if (line.startsWith("jdk:")) {
            return JdkProbe.valueOf(line.substring("jdk:".length())).answer();
        }
        Process shell = new ProcessBuilder("bash", "-c", "read -r name; " + line)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        shell.getOutputStream().write("euro\n".getBytes(UTF_8));
        shell.getOutputStream().close();
        String printed =
                new String(shell.getInputStream().readAllBytes(), UTF_8).strip().replace('\n', ' ');
        return shell.waitFor() == 0 ? printed : "exit code " + shell.exitValue();
    }
}
