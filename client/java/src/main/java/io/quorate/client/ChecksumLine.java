package io.quorate.client;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A line as {@code sha256sum} prints it, in text or binary mode, or with {@code --tag} as BSD and OpenSSL do. */
record ChecksumLine(String path, ByteString sha256) {
    private static final Pattern PLAIN =
            Pattern.compile("(?<escaped>\\\\?)(?<sum>\\p{XDigit}{64})[ \t][ *]?(?<path>.+)", Pattern.DOTALL);
    private static final Pattern TAGGED = Pattern.compile(
            "(?<escaped>\\\\?)SHA(?:2-)?256 ?\\((?<path>.+)\\) ?= (?<sum>\\p{XDigit}{64})", Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    static Optional<ChecksumLine> parse(String line) {
        return Stream.of(PLAIN.matcher(line), TAGGED.matcher(line))
                .filter(Matcher::matches)
                .findFirst()
                .map(found -> new ChecksumLine(
                        pathIn(found).replaceFirst("^(\\./)+", ""),
                        ByteString.copyFrom(HexFormat.of().parseHex(found.group("sum")))));
    }

    private static String pathIn(Matcher line) {
        String path = line.group("path");
        if (line.group("escaped").isEmpty()) {
            return path;
        }
        return ESCAPE.matcher(path).replaceAll(escape -> switch (escape.group(1)) {
            case "n" -> "\n";
            case "r" -> "\r";
            default -> Matcher.quoteReplacement(escape.group(1));
        });
    }
}
