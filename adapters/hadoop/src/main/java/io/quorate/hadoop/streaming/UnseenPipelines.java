package io.quorate.hadoop.streaming;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/**
 * Refuses the pipelines whose failure Bash reports to no trap of {@link Shell}. One is {@code a | b &}. Another has its
 * status dropped inside a group or function that is tested, as in {@code (a | b; c) && d}, where Bash runs no trap on ERR.
 * A third is a subshell that starts with groups, as in {@code ( (a) | (b) )}: its trap on EXIT is set by its first simple command.
 * A fourth is inside a {@code for}, {@code if} or {@code case} that is a stage itself, where Bash runs no trap on EXIT.
 * Text for {@code eval} may hold any of them, and is refused too. A file for {@code source} is read in its place.
 * This follows only the nesting of Bash's grammar. It never changes a command, so a misreading cannot change a result.
 */
final class UnseenPipelines {
    private static final Map<String, String> CLOSING_WORDS = Map.of(
            "{", "}", "if", "fi", "case", "esac", "while", "done", "until", "done", "for", "done", "select", "done");

    /** No token is like this. */
    private static final String END_OF_TEXT = "the end";

    private static final Set<String> CONDITIONS = Set.of("if", "while", "until");

    /** These go on with words, and not with a command. */
    private static final Set<String> HEADERS = Set.of("for", "select", "case");

    /** Opens the words of an array. */
    private static final String ARRAY = "=(";

    private static final Set<String> GREPS = Set.of("grep", "egrep", "fgrep");

    /**
     * What the traps must allow for.
     *
     * @param hasGroupAfterGrep whether a group or loop reads from a {@code grep}. Bash would name that {@code grep} as the stage
     *     that has failed
     * @param substitutesGroupAfterGrep whether one may do so in a substitution
     * @param hidesASubstitution whether a substitution ends with a pipeline, and its status is lost where no trap on ERR runs
     * @param sourced the text of the files that the command reads in
     */
    record Findings(
            boolean hasGroupAfterGrep, boolean substitutesGroupAfterGrep, boolean hidesASubstitution, String sourced) {}

    /**
     * What a command does with the statuses of the pipelines in it: one may be its own status, and others may be lost, in a list
     * or at the end of a substitution. That of a group may be taken for the status of the {@code grep} before it.
     */
    private record Statuses(boolean passesOne, boolean dropsOne, boolean hidesOne, boolean misnamesOne) {
        static final Statuses NONE = new Statuses(false, false, false, false);
        static final Statuses DROPPED = new Statuses(false, true, false, false);
        static final Statuses HIDDEN = new Statuses(false, false, true, false);
        static final Statuses MISNAMED = new Statuses(false, false, false, true);

        Statuses and(Statuses other) {
            return new Statuses(
                    passesOne || other.passesOne,
                    dropsOne || other.dropsOne,
                    hidesOne || other.hidesOne,
                    misnamesOne || other.misnamesOne);
        }

        Statuses passing(boolean one) {
            return new Statuses(one, dropsOne, hidesOne, misnamesOne);
        }
    }

    /** A list of commands, or text in double quotes. */
    private static final class Level {
        final String opening;
        final String closing;

        /** Of the whole list so far, and of the command that is being read. */
        Statuses all = Statuses.NONE;

        Statuses current = Statuses.NONE;

        /** Text in double quotes adds to that of the level around it. */
        SimpleCommand simple = new SimpleCommand();

        boolean isNegated;
        boolean followsAPipeline;
        boolean atCommandStart = true;
        boolean inPipeline;
        boolean inCondition;

        /** In a pattern of {@code case}, where a bar only separates the choices. */
        boolean inPattern;

        /** Those after the word that opened it. */
        int words;

        /** The last simple command of the pipeline that is being read, or empty. Bash passes over groups in the same way. */
        String lastSimpleStage = "";

        boolean hasSimpleCommand;

        /** Whether a pipeline of only groups comes before any simple command, which would set the trap on EXIT. */
        boolean startsWithGroups;

        /** Whether a loop's condition holds a pipeline. After one in its body, the condition runs the trap on DEBUG. */
        boolean testsAPipeline;

        /** Whether the last stage so far is a loop, {@code if} or {@code case} that may end with a pipeline. */
        boolean stageMayEndUnseen;

        /** Whether the shell that runs this list, and not a subshell of it, waits for a pipeline. */
        boolean hasPipeline;

        /** Of the commands since the last {@code ;}: whether any has {@code &&} or {@code ||} after it. */
        boolean inAndOrList;

        /** Whether those commands may end with a pipeline in a shell that would run no trap on EXIT in the background. */
        boolean mayEndUnseen;

        boolean commandHasPipeline;

        /** The function whose body comes next, or empty. */
        String defining = "";

        Level(String opening, String closing) {
            this.opening = opening;
            this.closing = closing;
            this.inCondition = CONDITIONS.contains(opening);
            this.inPattern = opening.equals("case");
        }
    }

    private final Map<String, Statuses> functions;
    private final Function<String, Optional<String>> shipped;
    private final Deque<Level> outer = new ArrayDeque<>();
    private final Set<String> beingSourced = new HashSet<>();
    private final StringBuilder sourced = new StringBuilder();
    private Level level = new Level("", END_OF_TEXT);
    private boolean hasGroupAfterGrep;
    private boolean substitutesGroupAfterGrep;
    private boolean hidesASubstitution;
    private boolean trapsInASubstitution;
    private boolean lostTrack;

    private UnseenPipelines(Map<String, Statuses> functions, Function<String, Optional<String>> shipped) {
        this.functions = functions;
        this.shipped = shipped;
    }

    /** @param shipped gives the text of the shipped file of a name */
    static Findings refuseAnyIn(String command, Function<String, Optional<String>> shipped) {
        Map<String, Statuses> functions = new HashMap<>();
        // Twice, since a function may call one that is defined after it.
        new UnseenPipelines(functions, shipped).read(command + "\n");
        UnseenPipelines reader = new UnseenPipelines(functions, shipped);
        reader.read(command + "\n");
        // A misreading may take a pipeline for quoted text, so any bar counts.
        if ((command + reader.sourced).contains("|") && (reader.lostTrack || !reader.outer.isEmpty())) {
            throw new IllegalArgumentException("Quorate cannot follow the nesting of this command, so a stage could"
                    + " fail unseen. Check its syntax, or put it into a script, and ship that with --file");
        }
        if (reader.hidesASubstitution && reader.trapsInASubstitution) {
            throw new IllegalArgumentException("a stage could fail unseen in a substitution that sets a trap."
                    + " Put the command into a script, and ship that with --file");
        }
        return new Findings(
                reader.hasGroupAfterGrep,
                reader.substitutesGroupAfterGrep,
                reader.hidesASubstitution,
                reader.sourced.toString());
    }

    private void read(String text) {
        boolean followsACompound = false;
        for (ShellTokens tokens = new ShellTokens(text); tokens.hasNext(); ) {
            boolean quoted = level.opening.equals("\"");
            String token = tokens.next(quoted);
            // Bash needs no semicolon between a compound command and a reserved word, as in `fi done`.
            if (followsACompound && (CLOSING_WORDS.containsValue(token) || token.matches("then|do|elif|else"))) {
                endCommand();
            }
            if (!token.isEmpty()) {
                followsACompound = !quoted
                        && (token.equals(level.closing)
                                ? isGroup(level.opening) && (level.atCommandStart || token.equals(")"))
                                : level.atCommandStart
                                        && !level.inPattern
                                        && token.matches("(?s)(\\(\\(|\\[\\[\\s).*"));
            }
            if (token.equals(level.closing) && (level.atCommandStart || !CLOSING_WORDS.containsValue(token))) {
                close();
            } else if (token.equals("\"") || token.equals("`")) {
                open(token, token);
            } else if (token.equals("(") && level.inPattern) {
                level.atCommandStart = false;
            } else if (token.equals("$(") || (!quoted && token.matches("[<>]?\\("))) {
                open(token.equals("(") && level.simple.endsWithEquals() ? ARRAY : token, ")");
            } else if (quoted || token.isEmpty() || level.opening.equals(ARRAY)) {
                level.simple.add(token);
            } else {
                readInList(token);
            }
            if (!tokens.embeddedText().isEmpty()) {
                readInside("\"", tokens.embeddedText());
            }
        }
    }

    private void readInside(String opening, String text) {
        int depth = outer.size();
        open(opening, END_OF_TEXT);
        read(text);
        // Quotes in a here-document need not be paired.
        lostTrack |= opening.equals("{") && outer.size() != depth + 1;
        while (outer.size() > depth) {
            close();
        }
    }

    /** @param isTested whether the command's own status is */
    private void endSimpleCommand(boolean isTested) {
        SimpleCommand simple = level.simple;
        level.simple = new SimpleCommand();
        if (simple.substitutesAPipeline() && !(isTested && simple.passesItsStatusOn())) {
            level.current = level.current.and(Statuses.HIDDEN);
        }
        if (level.opening.equals(ARRAY)) {
            return;
        }
        if (simple.mayCallAnyFunction()) {
            level.current = functions.values().stream().reduce(level.current, Statuses::and);
        }
        List<String> call = simple.call();
        trapsInASubstitution |= call.indexOf("trap") == 0 && isInSubstitution();
        if (call.size() > 1 && call.get(0).equals("eval")) {
            throw new IllegalArgumentException(
                    "a stage could fail unseen in the text that is given to `eval`. Write the"
                            + " commands out, or put them into a script, and ship that with --file");
        }
        if (call.size() > 1 && call.get(0).matches("source|\\.")) {
            source(call.get(1).replaceFirst("^(\\./)++", ""));
        }
    }

    private boolean isInSubstitution() {
        return Stream.concat(Stream.of(level), outer.stream()).anyMatch(each -> each.opening.matches("[$<>]\\(|`"));
    }

    private void source(String file) {
        String text = shipped.apply(file)
                .orElseThrow(() -> new IllegalArgumentException("a stage could fail unseen in a file that is read with"
                        + " `source`, unless it is shipped with --file and named alone, as in `. ./settings`."
                        + " A shipped script may read any file"));
        if (beingSourced.add(file)) {
            sourced.append('\n').append(text);
            readInside("{", text + "\n");
            beingSourced.remove(file);
        }
    }

    private void readInList(String token) {
        switch (token) {
            case "|", "|&" -> {
                endSimpleCommand(false);
                if (!level.inPattern) {
                    refuseUnseenStageIf(true);
                    level.inPipeline = true;
                    level.hasPipeline = true;
                    level.commandHasPipeline = true;
                    level.current = level.current.passing(true);
                    level.atCommandStart = true;
                }
            }
            case "&&", "||" -> {
                endSimpleCommand(true);
                noteTested();
                level.inAndOrList = true;
                level.mayEndUnseen |= token.equals("||") && level.commandHasPipeline;
                forgetCommand();
            }
            case "&" -> {
                endSimpleCommand(false);
                if (level.inPipeline || level.mayEndUnseen) {
                    throw new IllegalArgumentException(
                            "a stage of a pipeline in the background could fail unseen."
                                    + " Write `a | b &` as `(a | b) &`, and likewise a loop, `if` or list that holds a pipeline");
                }
                endCommand();
            }
            case ";", "\n" -> endCommand();
            case ";;", ";&", ";;&" -> {
                endBranch();
                level.inPattern = level.opening.equals("case");
            }
            // A parenthesis that closes nothing ends a pattern of `case`.
            case ")" -> {
                level.inPattern = false;
                endSimpleCommand(false);
                forgetCommand();
            }
            default -> readWord(token);
        }
    }

    private void readWord(String word) {
        Matcher definition = ShellTokens.FUNCTION.matcher(word);
        if (++level.words == 2 && word.equals("do") && level.opening.matches("for|select")) {
            // As in `for x do`.
            endCommand();
        }
        lostTrack |= level.atCommandStart && !level.inPattern && CLOSING_WORDS.containsValue(word);
        if (level.inPattern && word.equals("in")) {
            // `esac` may follow at once.
            level.atCommandStart = true;
        } else if (!level.atCommandStart) {
            if (level.lastSimpleStage.contains("=") && GREPS.contains(word)) {
                level.lastSimpleStage = word;
            }
            level.simple.add(word);
            // A function's name may follow assignments or redirections.
            level.current = level.current.and(functions.getOrDefault(word, Statuses.NONE));
        } else if (level.inPattern) {
            // No word is reserved here but `esac`, which has ended the level already.
            startCommand();
        } else if (CLOSING_WORDS.containsKey(word)) {
            open(word, CLOSING_WORDS.get(word));
        } else if (word.equals("then") || word.equals("do")) {
            level.testsAPipeline = level.hasPipeline;
            level.inCondition = false;
            level.followsAPipeline = false;
        } else if (word.equals("elif") || word.equals("else")) {
            endBranch();
            level.inCondition = word.equals("elif");
        } else if (definition.matches()) {
            level.defining = definition.group(1);
        } else if (word.equals("!")) {
            level.isNegated = true;
        } else if (!word.equals("time")) {
            startCommand();
            level.simple.add(word);
            level.lastSimpleStage = word;
            level.hasSimpleCommand = true;
            level.current = level.current.and(functions.getOrDefault(word, Statuses.NONE));
        }
    }

    private void startCommand() {
        if (level.followsAPipeline) {
            dropStatus();
        }
        level.followsAPipeline = false;
        level.atCommandStart = false;
    }

    private void endCommand() {
        if (level.atCommandStart) {
            return;
        }
        boolean isTested = level.inCondition || level.isNegated;
        endSimpleCommand(isTested);
        if (isTested) {
            noteTested();
        }
        if (level.current.dropsOne) {
            dropStatus();
        }
        level.followsAPipeline = level.current.passesOne;
        level.inAndOrList = false;
        level.mayEndUnseen = false;
        forgetCommand();
    }

    /** Bash runs no trap on ERR anywhere inside the command that has just been read. */
    private void noteTested() {
        refuseIf(level.current.dropsOne);
        hidesASubstitution |= level.current.hidesOne;
    }

    private void forgetCommand() {
        level.all = level.all.and(new Statuses(false, false, level.current.hidesOne, level.current.misnamesOne));
        level.isNegated = false;
        level.stageMayEndUnseen = false;
        level.startsWithGroups |= level.inPipeline && !level.hasSimpleCommand;
        level.lastSimpleStage = "";
        level.commandHasPipeline = false;
        level.current = Statuses.NONE;
        level.inPipeline = false;
        level.atCommandStart = true;
    }

    /** A loop's status is only that of its last round. */
    private void endBranch() {
        endCommand();
        level.all = level.all.and(new Statuses(
                level.followsAPipeline, level.followsAPipeline && level.closing.equals("done"), false, false));
        level.followsAPipeline = false;
    }

    private void dropStatus() {
        refuseIf(level.inCondition);
        level.all = level.all.and(Statuses.DROPPED);
    }

    private void open(String opening, String closing) {
        if (isGroup(opening)) {
            if (level.atCommandStart && GREPS.contains(level.lastSimpleStage)) {
                hasGroupAfterGrep = true;
                level.current = level.current.and(Statuses.MISNAMED);
            }
        } else if (level.atCommandStart) {
            level.lastSimpleStage = opening;
            level.hasSimpleCommand = true;
        }
        startCommand();
        outer.push(level);
        SimpleCommand around = level.simple;
        level = new Level(opening, closing);
        if (opening.equals("\"")) {
            level.simple = around;
        } else if (HEADERS.contains(opening)) {
            level.simple.add(opening);
            level.simple.add("");
            level.atCommandStart = false;
            level.hasSimpleCommand = true;
        }
    }

    private void close() {
        if (level.opening.equals("\"")) {
            level.simple = new SimpleCommand();
        }
        endBranch();
        Level inner = level;
        level = outer.pop();
        if (inner.startsWithGroups) {
            throw new IllegalArgumentException("a stage could fail unseen in a group that starts with a pipeline of"
                    + " groups or loops. Start the outer group with `:;`, as in `( :; (a) | (b) )`");
        }
        if (level.defining.isEmpty()) {
            level.stageMayEndUnseen = switch (inner.opening) {
                case "while", "until" -> inner.testsAPipeline;
                case "for", "select", "if", "case" -> inner.hasPipeline;
                default -> level.stageMayEndUnseen;
            };
            refuseUnseenStageIf(level.inPipeline);
            if (inner.hasPipeline && CLOSING_WORDS.containsKey(inner.opening)) {
                level.hasPipeline = true;
                level.commandHasPipeline = true;
                level.mayEndUnseen |= level.inAndOrList || !inner.opening.equals("{");
            }
            boolean isCommand = isGroup(inner.opening);
            level.current = level.current.and(inner.all.passing(isCommand && inner.all.passesOne));
            if (!isCommand && !inner.opening.equals("\"")) {
                level.simple.addSubstitution(inner.all.passesOne);
                substitutesGroupAfterGrep |= inner.all.misnamesOne;
            }
        } else {
            functions.put(level.defining, inner.all);
            level.defining = "";
        }
    }

    private void refuseUnseenStageIf(boolean isStage) {
        if (isStage && level.stageMayEndUnseen) {
            throw new IllegalArgumentException(
                    "a pipeline could fail unseen inside a loop, `if` or `case` that is a stage"
                            + " itself. Put that stage into parentheses, as in `(for f in x y; do a | b; done) | sort`");
        }
    }

    private static boolean isGroup(String opening) {
        return opening.equals("(") || CLOSING_WORDS.containsKey(opening);
    }

    private static void refuseIf(boolean isTested) {
        if (isTested) {
            throw new IllegalArgumentException(
                    "the last stage of a pipeline could fail unseen inside a group, loop or function"
                            + " whose status is tested, as in `(a | b; c) && d`. Write that pipeline as `a | b || exit`");
        }
    }
}
