package io.quorate.hadoop.streaming;

import java.util.List;
import java.util.regex.Pattern;

/** The words of one of Bash's simple commands, without their quotes, put together from {@link ShellTokens}. */
final class SimpleCommand {
    private static final String WORD_END = "\0";

    /** Stand for a substitution whose status is that of a pipeline, and for any other. */
    private static final String OF_PIPELINE = "\1";

    private static final String OF_OTHER = "\2";

    private static final Pattern ASSIGNMENT = Pattern.compile("(?s)\\w++(\\[.*])?\\+?=.*");
    private static final Pattern BEFORE_NAME = Pattern.compile("(?s)builtin|command|-p|--|[\\d&]*+[<>].*");

    /** A name with an expansion in it, unless a slash makes it a file's. Bash's tests are no names. */
    private static final Pattern COMPUTED_NAME =
            Pattern.compile("(?s)(?!\\[\\[|\\(\\()(?:[^/]*[$\\x01\\x02][^/]*|.*\\$\\{.*)");

    private final StringBuilder text = new StringBuilder();

    /** An empty token ends a word. */
    void add(String token) {
        text.append(token.isEmpty() ? WORD_END : token.replaceAll("(?s)^\\\\(.)$|^'(.*)'$", "$1$2"));
    }

    void addSubstitution(boolean endsWithPipeline) {
        text.append(endsWithPipeline ? OF_PIPELINE : OF_OTHER);
    }

    /** Whether a substitution in it ends with a pipeline. */
    boolean substitutesAPipeline() {
        return text.indexOf(OF_PIPELINE) >= 0;
    }

    /** Whether the status of that pipeline is the command's own, as in {@code x=$(a | b)}. */
    boolean passesItsStatusOn() {
        return words().stream().allMatch(ASSIGNMENT.asMatchPredicate())
                && text.indexOf(OF_PIPELINE) == Math.max(text.lastIndexOf(OF_PIPELINE), text.lastIndexOf(OF_OTHER));
    }

    /** Whether a parenthesis would now start the words of an array. */
    boolean endsWithEquals() {
        return !text.isEmpty() && text.charAt(text.length() - 1) == '=';
    }

    boolean mayCallAnyFunction() {
        return call().stream().limit(1).anyMatch(COMPUTED_NAME.asMatchPredicate());
    }

    /** The name of what it runs, and the arguments. */
    List<String> call() {
        return words().stream()
                .dropWhile(ASSIGNMENT.asMatchPredicate().or(BEFORE_NAME.asMatchPredicate()))
                .toList();
    }

    /** A redirection and its file are one word. */
    private List<String> words() {
        return Pattern.compile("(?<![<>\\x00])\\x00++")
                .splitAsStream(text.toString().replaceFirst("^\\x00++", ""))
                .toList();
    }
}
