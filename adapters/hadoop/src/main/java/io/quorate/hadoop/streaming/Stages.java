package io.quorate.hadoop.streaming;

import io.quorate.hadoop.streaming.ShellWords.Word;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Finds the stages of a command's pipelines, so that {@link Shell} can watch each of them. It accepts a plain part of Bash's
 * language, in which it is certain where every stage starts and ends, and refuses all else.
 */
final class Stages {
    /** @param mayFindNothing whether status 1 is no failure, as for the {@code grep} in {@code n=$(a | grep -c x)} */
    record Stage(int start, int end, boolean mayFindNothing) {}

    /** A shipped file with pipelines that the command reads with {@code source}. */
    record Sourced(Word name, Stages stages) {}

    private static final String ENDS_A_LIST = "then|elif|else|fi|do|done|esac|}";
    private static final String ENDS_A_CASE = ";;&?|;&";
    private static final String FUNCTION =
            "(?:function[ \t]++)?[\\w.:-]++[ \t]*+\\([ \t]*+\\)|function[ \t]++[\\w.:-]++";

    /** Here-documents and process substitutions are not among these. */
    private static final String REDIRECTION = "(?>\\d*+(?:<<<|>[>|&]?|<[>&]|<(?!<))|&>>?)(?!\\()";

    /** Far above what anyone writes, and far below what a thread's stack holds. */
    private static final int DEEPEST_NESTING = 100;

    final String text;

    /** All stages but {@code jobs} and those whose status the command tests. */
    final Set<Stage> watched = new LinkedHashSet<>();

    final List<Sourced> sourced = new ArrayList<>();

    /** Whether the command or a file that it reads with {@code source} defines a function. */
    boolean definesFunctions;

    /** Where each call of {@code jobs} starts. It gets no watch, since it would find no jobs in a subshell. */
    private final Set<Integer> listingsOfJobs = new LinkedHashSet<>();

    private final Function<String, Optional<String>> textOfShipped;
    private final List<String> shipped;
    private final ShellWords words;

    /** The last stages whose status may be that of the command that was read last. */
    private List<Stage> deciding = List.of();

    private boolean hasJustReadGrep;
    private int depth;

    /**
     * Reads the command.
     *
     * @param textOfShipped gives the text of a shipped file, or nothing if the command may not read it with {@code source}
     * @throws IllegalArgumentException if a stage of the command could fail unseen
     */
    Stages(String text, List<String> shipped, Function<String, Optional<String>> textOfShipped) {
        this.text = text;
        this.shipped = shipped;
        this.textOfShipped = textOfShipped;
        this.words = new ShellWords(text, this::readList);
        readList();
        words.require(words.takes("\\z"));
        watched.removeIf(stage -> listingsOfJobs.contains(stage.start()));
    }

    static IllegalArgumentException refusal(String place) {
        return new IllegalArgumentException("a stage could fail unseen in " + place + ". Write the pipeline in the"
                + " command itself, as in `a | b`. Or ship a script with --file that starts with the lines `#!/bin/bash`"
                + " and `set -e -o pipefail`, has each pipeline alone on its line, and uses files in place of <(...)");
    }

    private boolean hasPipelines() {
        return !watched.isEmpty() || !sourced.isEmpty();
    }

    private void readList() {
        words.require(++depth <= DEEPEST_NESTING);
        deciding = List.of();
        do {
            words.skipLineEnds();
            if (words.sees("\\z|\\)|" + ENDS_A_CASE) || words.seesKeyword(ENDS_A_LIST)) {
                break;
            }
            readPipeline();
            while (words.takes("&&|\\|\\|")) {
                leaveStatusToTheCommand();
                words.skipLineEnds();
                readPipeline();
            }
            if (words.sees("&")) {
                deciding = List.of();
            }
        } while (words.takes(";(?![;&])|[&\n]"));
        depth--;
    }

    private void leaveStatusToTheCommand() {
        deciding.forEach(watched::remove);
    }

    private void readPipeline() {
        words.takesKeyword("time(?: +-p)?");
        boolean isNegated = words.takesKeyword("!");
        List<Stage> stages = new ArrayList<>(List.of(readStage()));
        while (words.takes("\\|(?![|&])")) {
            words.skipLineEnds();
            stages.add(readStage());
        }
        if (stages.size() > 1) {
            if (text.substring(stages.get(0).start(), words.position()).contains("PIPESTATUS")) {
                throw refusal("a pipeline that reads PIPESTATUS");
            }
            Stage last = stages.remove(stages.size() - 1);
            watched.addAll(stages);
            deciding = List.of(new Stage(last.start(), last.end(), hasJustReadGrep && depth > 1));
            watched.addAll(deciding);
        }
        if (isNegated) {
            leaveStatusToTheCommand();
        }
    }

    private Stage readStage() {
        int start = words.position();
        if (words.sees(FUNCTION) && words.seesKeyword("(?:function[ \t]++)?jobs")) {
            throw refusal("a function that is named `jobs`");
        }
        boolean isFunction = words.takes(FUNCTION);
        if (isFunction) {
            definesFunctions = true;
            words.skipLineEnds();
        }
        if (takesCompoundCommand()) {
            List<Stage> ofBody = isFunction ? List.of() : deciding;
            while (words.takes(REDIRECTION)) {
                words.word();
            }
            deciding = ofBody;
            hasJustReadGrep = false;
        } else {
            words.require(!isFunction && !words.seesKeyword("coproc|select|function|!|" + ENDS_A_LIST));
            readSimpleCommand();
        }
        return new Stage(start, words.position(), false);
    }

    private boolean takesCompoundCommand() {
        if (words.takesArithmetic()) {
            deciding = List.of();
        } else if (words.takesKeyword("\\[\\[")) {
            readTest();
        } else if (words.takes("\\(")) {
            readList();
            words.require(words.takes("\\)"));
        } else if (words.takesKeyword("\\{")) {
            readListUpTo("}");
        } else if (words.takesKeyword("if")) {
            readIf();
        } else if (words.takesKeyword("case")) {
            readCase();
        } else if (words.seesKeyword("while|until|for")) {
            readLoop();
        } else {
            return false;
        }
        return true;
    }

    private void readListUpTo(String keyword) {
        readList();
        words.require(words.takesKeyword(keyword));
    }

    private void readTest() {
        while (!words.takesKeyword("]]")) {
            if (!words.takes("[|&()]|[<>](?!\\()")) {
                words.word();
            }
        }
        deciding = List.of();
    }

    private void readIf() {
        List<Stage> ofBranches = new ArrayList<>();
        do {
            readListUpTo("then");
            leaveStatusToTheCommand();
            readList();
            ofBranches.addAll(deciding);
        } while (words.takesKeyword("elif"));
        words.takesKeyword("else");
        readListUpTo("fi");
        ofBranches.addAll(deciding);
        deciding = ofBranches;
    }

    private void readCase() {
        List<Stage> ofBranches = new ArrayList<>();
        words.word();
        words.require(words.takesKeyword("in"));
        for (words.skipLineEnds(); !words.takesKeyword("esac"); words.skipLineEnds()) {
            words.takes("\\(");
            do {
                words.word();
            } while (words.takes("\\|"));
            words.require(words.takes("\\)"));
            readList();
            ofBranches.addAll(deciding);
            words.require(words.takes(ENDS_A_CASE) || words.seesKeyword("esac"));
        }
        deciding = ofBranches;
    }

    private void readLoop() {
        if (words.takesKeyword("while|until")) {
            readList();
            leaveStatusToTheCommand();
        } else {
            words.takesKeyword("for");
            boolean counts = words.takesArithmetic();
            while (!counts && words.seesWord() && !words.seesKeyword("do")) {
                words.word();
            }
            // Without a separator, `do` could be one more of the loop's words.
            words.require(words.takes("[;\n]") || counts);
            words.skipLineEnds();
        }
        words.require(words.takesKeyword("do"));
        readListUpTo("done");
        // A test of the loop would see only its last round.
        deciding = List.of();
    }

    private void readSimpleCommand() {
        int start = words.position();
        List<Word> all = new ArrayList<>();
        boolean redirects = false;
        deciding = List.of();
        do {
            if (words.takes(REDIRECTION)) {
                redirects = true;
                words.word();
            } else {
                all.add(words.word());
            }
        } while (words.seesWord() || words.sees(REDIRECTION));
        SimpleCommand command = new SimpleCommand(all);
        words.require(!command.opensASubscript());
        // Assignments alone have the status of their last substitution.
        if (redirects || !command.onlyAssigns()) {
            deciding = List.of();
        }
        hasJustReadGrep = command.isGrep();
        if (command.listsJobs()) {
            listingsOfJobs.add(start);
        }
        command.sourcedFile().ifPresent(this::readSourced);
        if (command.shellText(shipped)
                .filter(inner -> new Stages(inner, shipped, textOfShipped).hasPipelines())
                .isPresent()) {
            throw refusal("a pipeline that is given to an inner shell or a trap");
        }
    }

    private void readSourced(Word word) {
        String name = word.value().replaceFirst("^(\\./)++", "");
        String content = Optional.of(name)
                .filter(file -> word.isLiteral() && shipped.contains(file))
                .flatMap(textOfShipped)
                .orElseThrow(() -> refusal("a file that is read with `source`, unless it is shipped, is named alone,"
                        + " as in `. ./settings`, and does not read itself"));
        Stages inner =
                new Stages(content, shipped, file -> file.equals(name) ? Optional.empty() : textOfShipped.apply(file));
        definesFunctions |= inner.definesFunctions;
        if (inner.hasPipelines()) {
            // Bash reads the watched text from a pipe, and would give the pipe's name for the file's.
            if (content.contains("BASH_SOURCE")) {
                throw refusal(name + ", which is read with `source` and has both pipelines and BASH_SOURCE."
                        + " Shipped files are in the folder where the command starts, so `.` can name it");
            }
            sourced.add(new Sourced(word, inner));
        }
    }
}
