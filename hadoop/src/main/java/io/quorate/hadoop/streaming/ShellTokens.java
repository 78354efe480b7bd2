package io.quorate.hadoop.streaming;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Cuts a command into Bash's operators and pieces of words. It passes over blanks, comments and here-documents. */
final class ShellTokens {
    private static final String ESCAPE_OR_EXPANSION =
            "\\\\.|\\$?\\(\\((?:[^()]++|\\([^()]*+\\))*+\\)\\)|\\$\\{[^}]*+}|\\$\\(|`|\"";

    /** The start of a function's definition, up to its body. */
    static final Pattern FUNCTION =
            Pattern.compile("(?:function[ \\t]++|(?=[\\w.:-]++[ \\t]*+\\(\\)))([\\w.:-]++)(?:[ \\t]*+\\(\\))?");

    private static final Pattern UNQUOTED = Pattern.compile(
            ESCAPE_OR_EXPANSION
                    + "|\\$'(?:[^'\\\\]++|\\\\.)*+'|'[^']*+'|(?<![^\\s;&|(])(?:#[^\\n]*+|\\[\\[\\s.*?\\s]])"
                    + "|<<<|<<-?[ \\t]*+['\"\\\\]?(?<documentEnd>[\\w.-]++)['\"]?|[<>][&(]|&>|>\\||;;?&|;;|&&|\\|[|&]?|"
                    + FUNCTION + "|[^\\s\\\\$`'\"<>;&|()]++|.",
            Pattern.DOTALL);

    private static final Pattern QUOTED = Pattern.compile(ESCAPE_OR_EXPANSION + "|[^\\\\$`\"]++|.", Pattern.DOTALL);
    private static final Pattern BLANK = Pattern.compile("[ \t]|\\\\\n|#.*");

    private final String command;
    private final Deque<String> documentEnds = new ArrayDeque<>();
    private int position;

    ShellTokens(String command) {
        this.command = command;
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
        if (inDoubleQuotes) {
            return token.group();
        }
        if (token.group("documentEnd") != null) {
            documentEnds.add(token.group("documentEnd"));
        }
        while (token.group().equals("\n") && !documentEnds.isEmpty()) {
            Matcher end = Pattern.compile("(?m)^\t*" + Pattern.quote(documentEnds.remove()) + "$")
                    .matcher(command);
            position = end.find(position) ? end.end() : command.length();
        }
        return BLANK.matcher(token.group()).matches() ? "" : token.group();
    }
}
