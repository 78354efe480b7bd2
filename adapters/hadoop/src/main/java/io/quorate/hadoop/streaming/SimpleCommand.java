package io.quorate.hadoop.streaming;

import io.quorate.hadoop.streaming.ShellWords.Word;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A program and its arguments. It tells whether they hand text to a shell, whose pipelines would not be watched. */
final class SimpleCommand {
    private static final Pattern ASSIGNMENT = Pattern.compile("(?s)\\w++(\\[.*])?\\+?=.*");

    /** The programs that only start another one, and their options and numbers. */
    private static final Pattern BEFORE_PROGRAM = Pattern.compile(
            "builtin|command|exec|env|nice|nohup|setsid|stdbuf|time|timeout|xargs|-\\S*+|\\d[\\d.]*+[smh]?|\\{}");

    private static final Pattern OPTION_WITH_VALUE = Pattern.compile("-[adsuCI]");

    /** The programs to which a bar in an argument is data, or part of a language of their own. */
    private static final Pattern IS_NO_SHELL = Pattern.compile("[gmn]?awk|sed|z?[ef]?grep|rg|jq|mlr|sqlite3"
            + "|(python|pypy|perl|ruby|php|lua)[\\d.]*|node(js)?|java|Rscript"
            + "|cat|cut|tr|sort|join|paste|column|nl|seq|date|expr|ls|which"
            + "|echo|printf|read|test|\\[|:|let|set|export|local|declare|readonly");

    private static final Pattern SHELL = Pattern.compile("(r?ba|da|a|z|m?k|t?c|fi)?sh");
    private static final Pattern SHELL_VARIABLE = Pattern.compile("\"?\\$\\{?(SHELL|BASH|0)\\b.*");

    /** A bar with text on both sides. One that stands alone is a separator of fields. */
    private static final Pattern POSSIBLE_PIPELINE = Pattern.compile("[^\\s|]\\s*+\\|\\s*+[^\\s|]");

    /** Other options change how Bash reads a command, or where it runs a stage. */
    private static final Pattern HARMLESS_SHOPT =
            Pattern.compile("shopt|-[suq]|(null|fail|dot|nocase)glob|globstar|nocasematch|inherit_errexit");

    /** With {@code -x}, {@code jobs} would run a program. */
    private static final Pattern HARMLESS_JOBS = Pattern.compile("jobs|-[lnprs]++|%.*");

    private final List<Word> words;

    /** The words from the program's name on. */
    private final List<Word> call;

    private final String program;

    SimpleCommand(List<Word> words) {
        this.words = words;
        int first = 0;
        while (first < words.size()
                && (assigns(words.get(first))
                        || BEFORE_PROGRAM.matcher(nameIn(words.get(first))).matches())) {
            first += OPTION_WITH_VALUE.matcher(words.get(first).value()).matches() ? 2 : 1;
        }
        this.call = words.stream().skip(first).toList();
        this.program = call.isEmpty() ? "" : nameIn(call.get(0));
    }

    boolean onlyAssigns() {
        return words.stream().allMatch(SimpleCommand::assigns);
    }

    /** Whether it starts like {@code a[1|2]=x}, where Bash reads on to the closing bracket, over any operator. */
    boolean opensASubscript() {
        return !call.isEmpty() && call.get(0).text().matches("(?s)\\w++\\[.*");
    }

    boolean isGrep() {
        return program.matches("[ef]?grep");
    }

    /** Whether this is Bash's own {@code jobs}, and not a program of that name. */
    boolean listsJobs() {
        return words.stream()
                .dropWhile(SimpleCommand::assigns)
                .limit(1)
                .anyMatch(word -> word.value().equals("jobs"));
    }

    Optional<Word> sourcedFile() {
        return program.matches("source|\\.") ? call.stream().skip(1).findFirst() : Optional.empty();
    }

    /**
     * The commands that this one gives to an inner shell or a trap, if any.
     *
     * @throws IllegalArgumentException if it may run commands whose text is not known beforehand
     */
    Optional<String> shellText(List<String> shipped) {
        if (program.matches("eval|alias|enable|fc")
                || (listsJobs() && !call.stream().map(Word::value).allMatch(HARMLESS_JOBS.asMatchPredicate()))
                || (program.equals("shopt")
                        && !call.stream().map(Word::value).allMatch(HARMLESS_SHOPT.asMatchPredicate()))) {
            throw Stages.refusal("a command that uses `" + program + "`");
        }
        if (program.equals("trap")) {
            return actionOfTrap();
        }
        if (IS_NO_SHELL.matcher(program).matches() || shipped.contains(program)) {
            return Optional.empty();
        }
        for (int index = 0; index < call.size(); index++) {
            if (mayBeShell(index)) {
                return textOfShell(call.subList(index + 1, call.size()));
            }
        }
        if (words.stream()
                .dropWhile(SimpleCommand::assigns)
                .map(Word::value)
                .anyMatch(POSSIBLE_PIPELINE.asPredicate())) {
            throw Stages.refusal("an argument with a `|`, which this program may give to a shell: "
                    + (call.isEmpty() ? words : call).get(0).text());
        }
        return Optional.empty();
    }

    private boolean mayBeShell(int index) {
        Word word = call.get(index);
        return SHELL.matcher(nameIn(word)).matches()
                || (index == 0 && SHELL_VARIABLE.matcher(word.text()).matches())
                || (nameIn(word).contains("$")
                        && index + 2 < call.size()
                        && !call.get(index + 2).isLiteral()
                        && call.get(index + 1).value().equals("-c"));
    }

    private Optional<String> actionOfTrap() {
        if (call.stream().anyMatch(word -> word.value().matches("(?i)DEBUG|ERR|RETURN"))) {
            throw Stages.refusal("a command that traps DEBUG, ERR or RETURN");
        }
        return call.stream()
                .skip(1)
                .filter(word -> !word.value().equals("--"))
                .findFirst()
                .map(SimpleCommand::literalText);
    }

    /** A shell may run a script from a file, which answers for its own pipelines, or literal text after {@code -c}. */
    private Optional<String> textOfShell(List<Word> arguments) {
        boolean hasText = false;
        int index = 0;
        while (index < arguments.size()
                && arguments
                        .get(index)
                        .value()
                        .matches("[-+][ceEflmuvx]*+o?(?<=\\w)|--(norc|noprofile|login|posix)?")) {
            String option = arguments.get(index).value();
            hasText |= option.matches("[-+]\\w*c\\w*");
            index += option.endsWith("o") ? 2 : 1;
        }
        if (index >= arguments.size()
                || (!hasText && arguments.get(index).value().matches("(?s)[-+].*|/(dev|proc)/.*"))) {
            throw Stages.refusal("an inner shell that is given neither a script's name nor -c with its text");
        }
        // A computed word with more after it could be -c itself.
        if (!hasText && (!arguments.get(index).value().endsWith("$") || index == arguments.size() - 1)) {
            return Optional.empty();
        }
        boolean isFilledIn = words.stream().anyMatch(word -> nameIn(word).equals("xargs"))
                && words.stream().anyMatch(word -> word.value().matches("-[0rt]*[Ii].*|--replace.*"));
        if (isFilledIn || arguments.get(index).value().matches("(?s)[-+].*")) {
            throw Stages.refusal("an inner shell whose text is not known beforehand");
        }
        return Optional.of(literalText(arguments.get(index)));
    }

    private static String literalText(Word word) {
        if (!word.isLiteral()) {
            throw Stages.refusal("text for an inner shell or a trap that is computed, and not in single quotes");
        }
        return word.value();
    }

    private static boolean assigns(Word word) {
        return ASSIGNMENT.matcher(word.text()).matches();
    }

    private static String nameIn(Word word) {
        return word.value().substring(word.value().lastIndexOf('/') + 1);
    }
}
