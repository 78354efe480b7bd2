package io.quorate.hadoop.streaming;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the words and operators of a command from left to right. It takes only quoting whose end is certain, and refuses
 * any other, so that no operator is taken for text and no text for an operator.
 */
final class ShellWords {
    /**
     * One word of a command.
     *
     * @param value the word without its quotes, and with a dollar sign for each expansion
     * @param isLiteral whether it has no expansion, so that the value is what Bash will use
     */
    record Word(int start, int end, String text, String value, boolean isLiteral) {}

    private static final String BLANKS = "(?:[ \t]++|\\\\\n)*+(?:#[^\n]*+)?";
    private static final String WORD_END = "(?![^ \t\n;&|()<>])";

    /** How much of the command a refusal quotes, which is enough to find the place. */
    private static final int QUOTED_CHARACTERS = 30;

    /** Every pattern is a constant of the code, so there are few. */
    private static final Map<String, Pattern> PATTERNS = new ConcurrentHashMap<>();

    private final String text;
    private final Matcher matcher;
    private final Runnable readCommands;
    private int position;
    private int limit;

    /** @param readCommands reads the commands of a substitution from this object */
    ShellWords(String text, Runnable readCommands) {
        this.text = text;
        this.matcher = Pattern.compile("").matcher(text);
        this.readCommands = readCommands;
        this.limit = text.length();
    }

    /** The end of what has been read. */
    int position() {
        return position;
    }

    boolean sees(String operator) {
        return matches(BLANKS + "(?:" + operator + ")");
    }

    boolean seesKeyword(String keyword) {
        return sees("(?:" + keyword + ")" + WORD_END);
    }

    boolean seesWord() {
        return sees("[^ \t\n;&|()<>#]");
    }

    boolean takes(String operator) {
        return advances(BLANKS + "(?:" + operator + ")");
    }

    boolean takesKeyword(String keyword) {
        return takes("(?:" + keyword + ")" + WORD_END);
    }

    void skipLineEnds() {
        advances("(?:" + BLANKS + "\n)*+");
    }

    /** Refuses the command at this place, unless what was expected here has been found. */
    void require(boolean isFound) {
        if (!isFound) {
            String rest = text.substring(position, Math.min(text.length(), position + QUOTED_CHARACTERS));
            throw Stages.refusal("shell syntax that Quorate does not check, "
                    + (rest.isBlank() ? "at the command's end" : "at `" + rest.strip() + "`"));
        }
    }

    Word word() {
        require(seesWord());
        advances(BLANKS);
        int start = position;
        StringBuilder value = new StringBuilder();
        boolean isLiteral = true;
        while (!matches(WORD_END)) {
            if (advances("'([^']*+)'") || advances("\\\\\n()") || advances("\\\\(.)")) {
                value.append(matcher.group(1));
            } else if (advances("\\$'(?:[^'\\\\]++|\\\\.)*+'")) {
                value.append(matcher.group());
                isLiteral = false;
            } else if (advances("\"")) {
                isLiteral &= readDoubleQuoted(value);
            } else if (takesExpansion()) {
                value.append('$');
                isLiteral = false;
            } else {
                require(advances("[^ \t\n;&|()<>'\"\\\\$`]++"));
                value.append(matcher.group());
            }
        }
        return new Word(start, position, text.substring(start, position), value.toString(), isLiteral);
    }

    /** Reads {@code ((...))}, if that comes next. */
    boolean takesArithmetic() {
        if (!takes("\\(\\(")) {
            return false;
        }
        for (int depth = 1; depth > 0; ) {
            if (advances("[()]")) {
                depth += matcher.group().equals("(") ? 1 : -1;
            } else if (advances("\"")) {
                readDoubleQuoted(new StringBuilder());
            } else {
                require(takesExpansion() || advances("[^()'\"\\\\$`]++"));
            }
        }
        require(advances("\\)"));
        return true;
    }

    /** Returns whether the text had no expansion. */
    private boolean readDoubleQuoted(StringBuilder value) {
        boolean isLiteral = true;
        while (!advances("\"")) {
            if (takesExpansion()) {
                value.append('$');
                isLiteral = false;
            } else {
                require(advances("\\\\\n()") || advances("\\\\([$`\"\\\\])") || advances("(\\\\.|[^$`\"\\\\]++)"));
                value.append(matcher.group(1));
            }
        }
        return isLiteral;
    }

    private boolean takesExpansion() {
        if (advances("\\$(?=\\(\\()")) {
            return takesArithmetic();
        } else if (advances("\\$\\(")) {
            readCommands.run();
            require(takes("\\)"));
        } else if (advances("`(?=((?:[^`\\\\]++|\\\\[^$`\"\\\\\n])*+)`)")) {
            // Bash removes any other backslash before it reads these commands, so their text would not be certain.
            limit = matcher.end(1);
            readCommands.run();
            require(takes("\\z"));
            limit = text.length();
            position++;
        } else if (advances("\\$\\{(?=[\\w#!@*?$])")) {
            readParameter();
        } else {
            return advances("\\$(?:\\$|\\w++|(?![\\[{]|\\\\\n))");
        }
        return true;
    }

    /** Single quotes here quote or not by what is around the braces, so they may hold only what is text either way. */
    private void readParameter() {
        while (!advances("}")) {
            if (advances("\"")) {
                readDoubleQuoted(new StringBuilder());
            } else {
                require(takesExpansion()
                        || advances("\\\\.|'(?:[^'\"\\\\$`}]|\\\\\\w)*+'|[<>](?!\\()|[^'\"\\\\$`}<>]++"));
            }
        }
    }

    private boolean matches(String pattern) {
        return matcher.usePattern(PATTERNS.computeIfAbsent(pattern, each -> Pattern.compile(each, Pattern.DOTALL)))
                .region(position, limit)
                .lookingAt();
    }

    private boolean advances(String pattern) {
        boolean isFound = matches(pattern);
        if (isFound) {
            position = matcher.end();
        }
        return isFound;
    }
}
