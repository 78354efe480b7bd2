package io.quorate.hadoop.streaming;

import java.util.regex.Pattern;

/**
 * Under Bash's {@code nullglob}, a pattern without a match vanishes, so the command never names the file that it missed.
 * The shell's listing of the folder is then the only sign.
 */
final class VanishingPatterns {
    private static final Pattern SWITCH = Pattern.compile("(?m)^[^#\\n]*\\b(shopt +-s|bash +-O)[\\w ]*\\bnullglob\\b");

    /** A word that names no folder, with a variable and then a wildcard, such as {@code $name*} or {@code "$day"-*.csv}, but not awk's {@code $2*3}. */
    private static final Pattern COMPUTED = Pattern.compile(
            "(?<![^\\s(])\"?(\\./)?[\\w.-]*+\"?\\$(\\w++|\\{\\w++})[\\w.\"-]*+\\*(?!\\d++(?![\\w.-])|\\$\\d)");

    /** Arithmetic, a test and a pattern of {@code case}. A {@code *} in these searches no folder. */
    private static final Pattern NO_SEARCH =
            Pattern.compile("\\(\\(.*?\\)\\)|\\[\\[ .*? ]]|(\\bin|;[;&])\\s++\\(?[^\\n;()]*+\\)");

    private VanishingPatterns() {}

    static boolean areComputedIn(String shellText) {
        return shellText.contains("nullglob")
                && SWITCH.matcher(shellText).find()
                && COMPUTED.matcher(NO_SEARCH.matcher(shellText).replaceAll(" "))
                        .find();
    }
}
