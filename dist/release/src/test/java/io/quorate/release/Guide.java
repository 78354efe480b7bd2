package io.quorate.release;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** The commands of docs/operating/operating.md: each block marked "sh", whose first line says who types it. */
final class Guide {
    private static final Pattern BLOCK = Pattern.compile("(?s)```sh\n# ([^\n]+)\n(.*?)```");

    record Step(String section, String who, String commands) {}

    private Guide() {}

    static List<Step> steps(Path document) throws IOException {
        String text = Files.readString(document);
        List<Step> steps = BLOCK.matcher(text)
                .results()
                .map(block -> new Step(sectionAt(text, block.start()), block.group(1), block.group(2)))
                .toList();
        if (steps.size() != Pattern.compile("```sh").matcher(text).results().count()) {
            throw new IllegalStateException("a block of " + document + " does not begin by saying who types it");
        }
        return steps;
    }

    private static String sectionAt(String text, int position) {
        int start = text.lastIndexOf("\n## ", position) + "\n## ".length();
        return text.substring(start, text.indexOf('\n', start));
    }
}
