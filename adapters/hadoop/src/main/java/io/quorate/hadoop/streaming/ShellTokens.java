package io.quorate.hadoop.streaming;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a command into Bash's operators and pieces of words. It passes over blanks, comments and here-documents. */
final class ShellTokens {
    /** Up to three deep, as in {@code ${line#"${line%%[! ]*}"}}. */
    private static final String PARAMETER = parameter(parameter(parameter("(?!)")));

    private static final String ESCAPE_OR_EXPANSION =
            "\\\\.|\\$?\\(\\((?:[^()]++|\\([^()]*+\\))*+\\)\\)|" + PARAMETER + "|\\$\\(|`|\"";

    /** The start of a function's definition, up to its body. */
    static final Pattern FUNCTION = Pattern.compile(
            "(?:function[ \\t]++|(?=[\\w.:-]++[ \\t]*+\\([ \\t]*+\\)))([\\w.:-]++)(?:[ \\t]*+\\([ \\t]*+\\))?");

    private static final Pattern UNQUOTED = Pattern.compile(
            ESCAPE_OR_EXPANSION
                    + "|\\$'(?:[^'\\\\]++|\\\\.)*+'|'[^']*+'|(?<![^\\s;&|(])(?:#[^\\n]*+|\\[\\[\\s.*?\\s]])"
                    + "|<<<|<<-?[ \\t]*+['\"\\\\]?(?<documentEnd>[\\w.-]++)['\"]?|[<>][&(]|&>|>\\||;;?&|;;|&&|\\|[|&]?|"
                    + FUNCTION + "|[^\\s\\\\$`'\"<>;&|()]++|.",
            Pattern.DOTALL);

    private static final Pattern QUOTED = Pattern.compile(ESCAPE_OR_EXPANSION + "|[^\\\\$`\"]++|.", Pattern.DOTALL);
    private static final Pattern ENCLOSING = Pattern.compile("\\$?\\(\\(|\\$\\{|\\[\\[\\s");
    private static final Pattern BLANK = Pattern.compile("[ \t]|\\\\\n|#.*");

    private final String command;
    private final Deque<String> documentEnds = new ArrayDeque<>();
    private int position;
    private String embedded = "";

    ShellTokens(String command) {
        this.command = command;
    }

    private static String parameter(String nested) {
        String inner = "\\\\.|" + nested + "|\\$\\((?:'[^']*+'|[^)']++)*+\\)|\\$";
        return "\\$\\{(?:" + inner + "|'[^']*+'|\"(?:" + inner + "|[^\"$\\\\]++)*+\"|[^}$'\"\\\\]++)*+}";
    }

    boolean hasNext() {
        return position < command.length();
    }

    /** Empty for a blank or a comment. */
    String next(boolean inDoubleQuotes) {
        Matcher token = (inDoubleQuotes ? QUOTED : UNQUOTED).matcher(command);
        if (!token.find(position)) {
            throw new IllegalStateException("any character is a token");
        }
        position = token.end();
        embedded = ENCLOSING.matcher(token.group()).lookingAt() ? token.group().substring(2) : "";
        if (inDoubleQuotes) {
            return token.group();
        }
        if (token.group("documentEnd") != null) {
            documentEnds.add(token.group("documentEnd"));
            int start = command.indexOf('\n', position);
            if (start >= 0 && !token.group().matches(".*['\"\\\\].*")) {
                embedded = command.substring(start, endOfDocument(documentEnds.getLast(), start));
            }
        }
        while (token.group().equals("\n") && !documentEnds.isEmpty()) {
            position = endOfDocument(documentEnds.remove(), position);
        }
        return BLANK.matcher(token.group()).matches() ? "" : token.group();
    }

    /** The text of the last token, or of its here-document, in which Bash runs substitutions. Often empty. */
    String embeddedText() {
        return embedded;
    }

    private int endOfDocument(String word, int start) {
        Matcher end = Pattern.compile("(?m)^\t*" + Pattern.quote(word) + "$").matcher(command);
        return end.find(start) ? end.end() : command.length();
    }
}
