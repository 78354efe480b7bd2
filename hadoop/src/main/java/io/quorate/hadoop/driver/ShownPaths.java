package io.quorate.hadoop.driver;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Jobs tell their files apart by path, so tasks are shown that; but not the working directory, which the command does not name. */
final class ShownPaths {
    static final Path HERE = Path.of("").toAbsolutePath();

    private final List<String> absoluteArguments;
    private final boolean oneFolder;
    private final Optional<Integer> writer;

    /** @param files those that the job must tell apart: its inputs, or its cached files */
    ShownPaths(Session session, List<Path> files) {
        absoluteArguments = session.program.arguments().stream()
                // An argument may be a list of files, with the names of their links.
                .flatMap(word -> Stream.concat(Stream.of(word), Stream.of(word.split("[,#]", -1))))
                .filter(word -> word.length() > 1 && word.startsWith("/"))
                .toList();
        List<Path> folders = files.stream().map(Path::getParent).distinct().toList();
        oneFolder = folders.size() == 1;
        // A driver often gives the folder between two jobs a random name.
        writer = oneFolder ? session.stepThatWrote(folders.get(0)) : Optional.empty();
    }

    boolean areInOneFolder() {
        return oneFolder;
    }

    /** Without a first slash. */
    String of(Path file) {
        return withFirstSlash(file).replaceFirst("^/", "");
    }

    /** The path has a first slash only if it was typed so. */
    String withFirstSlash(Path file) {
        return writer.map(step -> "job-" + step + "/" + file.getFileName()).orElseGet(() -> asTyped(file));
    }

    private String asTyped(Path file) {
        boolean absolute = !file.startsWith(HERE) || absoluteArguments.stream().anyMatch(file::startsWith);
        return (absolute ? file : HERE.relativize(file)).toString();
    }
}
