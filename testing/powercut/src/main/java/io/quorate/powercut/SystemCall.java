package io.quorate.powercut;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One system call that succeeded, as strace prints it with every string in hexadecimal. Decoded, a line reads
 * {@code pwrite64(7</disk/file>, "abc", 3, 4096) = 3}.
 *
 * @param firstLine the line of the trace on which it began
 * @param lastLine the one on which it returned
 */
record SystemCall(String name, List<String> arguments, long result, int firstLine, int lastLine) {
    /** A call that is not listed goes unseen. Its write then counts as lost, so a test fails rather than passes. */
    static final List<String> TRACER = List.of(
            "strace",
            "-f",
            "-y",
            "-xx",
            "--seccomp-bpf",
            "--string-limit=4194304",
            "--trace=/^(open(at)?|mkdir(at)?|rename(at2?)?|unlink(at)?|rmdir|write|pwrite64|ftruncate|f(data)?sync)$");

    private static final String UNFINISHED = " <unfinished ...>";
    private static final Pattern LINE = Pattern.compile("(\\d+) +(?:<\\.\\.\\. \\w+ resumed>)?(.*)");
    private static final Pattern SUCCESS = Pattern.compile("(\\w+)\\((.*)\\) += (\\d+).*");

    /** In the order in which they returned. */
    static List<SystemCall> readAll(Path trace) throws IOException {
        record Begun(String text, int line) {}
        Map<String, Begun> begunByThread = new HashMap<>();
        List<SystemCall> calls = new ArrayList<>();
        int number = 0;
        for (String each : Files.readAllLines(trace)) {
            number++;
            Matcher line = LINE.matcher(each);
            if (!line.matches()) {
                throw new IOException("not a line of strace: " + each);
            }
            if (each.endsWith(UNFINISHED)) {
                begunByThread.put(line.group(1), new Begun(line.group(2).replace(UNFINISHED, ""), number));
                continue;
            }
            Begun begun =
                    Optional.ofNullable(begunByThread.remove(line.group(1))).orElse(new Begun("", number));
            Matcher call = SUCCESS.matcher(begun.text() + line.group(2));
            if (call.matches()) {
                calls.add(new SystemCall(
                        call.group(1),
                        List.of(call.group(2).split(", ")),
                        Long.parseLong(call.group(3)),
                        begun.line(),
                        number));
            }
        }
        return calls;
    }

    /** The number of the file descriptor that is the first argument. */
    long descriptor() {
        return Long.parseLong(arguments.get(0).replaceFirst("<.*", ""));
    }

    /** The paths that the call names, or else that of its file descriptor. */
    List<Path> paths() {
        if (name.contains("write") || name.startsWith("f")) {
            return List.of(Path.of(text(arguments.get(0))));
        }
        List<Path> paths = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            if (arguments.get(index).startsWith("\"")) {
                Path folder = Path.of(name.matches(".*at2?") ? text(arguments.get(index - 1)) : "");
                paths.add(folder.resolve(text(arguments.get(index))).normalize());
            }
        }
        return paths;
    }

    /** The name that it made, if it is a rename or a new folder. */
    Optional<Path> newName() {
        return name.startsWith("rename") || name.startsWith("mkdir")
                ? Optional.of(paths().get(paths().size() - 1))
                : Optional.empty();
    }

    boolean hasFlag(String flag) {
        return arguments.stream().anyMatch(argument -> argument.contains(flag));
    }

    /** What a write was given. It wrote the first {@link #result} bytes. */
    byte[] data() {
        return decode(arguments.get(1));
    }

    long lastNumber() {
        return Long.parseLong(arguments.get(arguments.size() - 1));
    }

    /** What it wrote to the standard output. */
    Optional<String> printed() {
        return name.equals("write") && descriptor() == 1 ? Optional.of(text(arguments.get(1))) : Optional.empty();
    }

    @Override
    public String toString() {
        return name + paths();
    }

    private static String text(String argument) {
        return new String(decode(argument), UTF_8);
    }

    private static byte[] decode(String argument) {
        int start = argument.indexOf("\\x");
        return start < 0
                ? new byte[0]
                : HexFormat.of().withPrefix("\\x").parseHex(argument, start, argument.lastIndexOf("\\x") + 4);
    }
}
