package io.quorate.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.client.QuorateException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Looks for files of the submitter's that a streaming job names and does not ship. Such a file is missing at every site
 * alike, so a command like {@code [ -f rates ] && ...} would commit a wrong result. The sites cannot see what a command
 * opens, so this reads the commands, the parameters and the shipped scripts. A name that is computed escapes it.
 */
final class UnshippedFiles {
    private static final String ALLOW = "quorate.allow.unshipped.files";

    /** Scripts are smaller, and shipped data need not be read to its end. */
    private static final int SCRIPT_BYTES = 1 << 20;

    private static final String NAME = "[\\w./+@-]{1,255}+";
    private static final Pattern WORD = Pattern.compile("(?<![\\w./+@$-])" + NAME);

    /** Outside the shell, a bare word is more likely a variable than a file. */
    private static final Pattern QUOTED = Pattern.compile("(?<=['\"])" + NAME + "(?=['\"])");

    private static final Pattern SCRIPT = Pattern.compile(".*\\.(py|pl|rb|awk|js|php|lua|[rR])");

    /** Every site has these, with its own interpreters and libraries in them. */
    private static final Pattern SYSTEM = Pattern.compile("/(usr|s?bin|lib\\w*|dev|proc|sys)/.*");

    private final Map<String, String> parameters;
    private final List<Path> shipped;

    /** Each word that may be the name of a file, and where it was found. */
    private final Map<String, String> words = new LinkedHashMap<>();

    UnshippedFiles(Map<String, String> parameters, List<Path> shipped) {
        this.parameters = parameters;
        this.shipped = shipped;
        parameters.values().forEach(value -> note(WORD, value, "the command line"));
        shipped.stream().filter(Files::isRegularFile).forEach(this::readScript);
    }

    /**
     * Refuses a relative name, which no task has. An absolute one gets a warning, since sites may have installed it.
     *
     * @param here the submitter's working directory
     * @param inputs the paths of the input's files, which a mapper may well name in order to tell them apart
     */
    void check(Path here, Supplier<Collection<String>> inputs, Consumer<String> warnings) {
        if (Boolean.parseBoolean(parameters.get(ALLOW))) {
            return;
        }
        words.forEach((word, place) -> {
            Path file = Path.of(word).normalize();
            boolean exists = Files.isRegularFile(here.resolve(file))
                    || shipped.stream().anyMatch(script -> Files.isRegularFile(script.resolveSibling(file)));
            if (!exists
                    || SYSTEM.matcher(word).matches()
                    || shipped.stream().anyMatch(other -> file.equals(other.getFileName()))
                    || inputs.get().stream().anyMatch(input -> Path.of(input).endsWith(file.getFileName()))) {
                return;
            }
            String problem = place + " names " + word
                    + ", which is a file here and is not shipped to the tasks. Ship it" + " with --file and open it as "
                    + file.getFileName() + ", or add -D " + ALLOW + "=true if no task needs it";
            if (!file.isAbsolute()) {
                throw QuorateException.refused(problem);
            }
            warnings.accept(problem);
        });
    }

    private void readScript(Path file) {
        String name = String.valueOf(file.getFileName());
        try (InputStream content = Files.newInputStream(file)) {
            String text = new String(content.readNBytes(SCRIPT_BYTES), ISO_8859_1);
            boolean shell = name.matches(".*\\.(ba)?sh") || text.matches("(?s)#![^\\n]*\\b(ba|da|k|z)?sh\\b.*");
            if (shell || text.startsWith("#!") || SCRIPT.matcher(name).matches()) {
                note(shell ? WORD : QUOTED, text.replaceAll("(?m)^[ \\t]*#.*", ""), name);
            }
        } catch (IOException e) {
            throw QuorateException.refused("cannot read " + file + ": " + e);
        }
    }

    private void note(Pattern names, String text, String place) {
        names.matcher(text).results().map(MatchResult::group).forEach(word -> words.putIfAbsent(word, place));
    }
}
