package io.quorate.cli;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the names that a script may put together, such as {@code rates-$currency.txt} or {@code "rates-%s.txt"}. */
final class ComputedNames {
    /** Stands for what is computed. */
    private static final String GAP = "*";

    private static final Pattern IN_SHELL = Pattern.compile("\\$\\{[^{}\n]*}|\\$\\([^()\n]*\\)|`[^`\n]*`|\\$\\w+");
    private static final Pattern IN_STRING = Pattern.compile("%(\\(\\w+\\))?\\d*[sd]|[#$]?\\{[\\w.:\\[\\]]*}|\\$\\w+");

    /** A string that ends in a separator, or that something is added to, is the start of a name; and likewise the end. */
    private static final Pattern JOINT =
            Pattern.compile("(?<=\\w[-_./])(?=['\"])|(?<=\\w)(?=['\"] ?\\+)|(?<=\\+ ?['\"])(?=[-_./]\\w)");

    /** A word that starts with a literal star is a pattern of {@code case}, not a file. */
    private static final Pattern STARRED = Pattern.compile("(?<![\\w./+@-])\\*[\\w./+@*-]*+");

    private static final Pattern WORD = Pattern.compile("(?<![\\w./+@*-])[\\w./+@*-]{2,255}+");
    private static final Pattern QUOTED = Pattern.compile("(?<=['\"])[\\w./+@*-]{2,255}+(?=['\"])");

    /** With fewer letters than three before its extension, a name with a gap would match files by chance. */
    private static final Pattern SPECIFIC = Pattern.compile("[A-Za-z]{3}.*[*/.]|(?<![.\\w])\\w*[A-Za-z]{3}");

    private final Collection<String> values;
    private final List<Path> folders;
    private final Map<Path, List<String>> listings = new HashMap<>();

    /**
     * @param values those of the job's parameters, from which names are often made
     * @param folders where the submitter's files may be
     */
    ComputedNames(Collection<String> values, List<Path> folders) {
        this.values = values.stream().filter(WORD.asMatchPredicate()).toList();
        this.folders = folders;
    }

    Stream<String> inShell(String text) {
        String plain =
                STARRED.matcher(text.replaceAll("\\$\\{?TMPDIR}?", "/dev")).replaceAll(" ");
        String joined = IN_SHELL.matcher(plain).replaceAll(GAP).replace("\"", "");
        // A command may hold a whole program in another language.
        return Stream.concat(namesFrom(WORD, joined), inStrings(plain));
    }

    Stream<String> inStrings(String text) {
        return namesFrom(
                QUOTED, JOINT.matcher(IN_STRING.matcher(text).replaceAll(GAP)).replaceAll(GAP));
    }

    private Stream<String> namesFrom(Pattern words, String text) {
        return words.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(word -> word.contains(GAP))
                .distinct()
                .flatMap(word -> Stream.concat(
                        values.stream().map(value -> word.replace(GAP, value)),
                        // A computed folder is most often the script's own.
                        matches(word.replaceFirst("^\\*+/", ""))));
    }

    private Stream<String> matches(String word) {
        String folder = word.substring(0, word.lastIndexOf('/') + 1);
        // Anyone's files lie in a folder for scratch files, so there the name itself must say enough.
        String telling = word.replaceFirst("^(/var)?/tmp/", "");
        if (folder.contains(GAP) || !SPECIFIC.matcher(telling).find()) {
            return Stream.empty();
        }
        Predicate<String> fits = Pattern.compile(
                        Arrays.stream(word.substring(folder.length()).split("\\*+", -1))
                                .map(Pattern::quote)
                                .collect(Collectors.joining(".*")))
                .asMatchPredicate();
        return folders.stream()
                .flatMap(base -> listings.computeIfAbsent(base.resolve(folder), ComputedNames::list).stream())
                .filter(fits)
                .map(name -> folder + name);
    }

    static List<String> list(Path folder) {
        return list(folder.toAbsolutePath().toFile());
    }

    static List<String> list(File folder) {
        String[] names = folder.list();
        return names == null ? List.of() : Arrays.stream(names).sorted().toList();
    }
}
