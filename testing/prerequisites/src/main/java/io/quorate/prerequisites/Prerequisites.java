package io.quorate.prerequisites;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

/** What a test needs of its machine beyond a JDK and Maven, such as a tool, a sandbox or root's rights. */
public final class Prerequisites {
    private Prerequisites() {}

    /**
     * Unless the need is met, skips the test and says so. With {@code -Dquorate.tools=required}, as in .ci/run, fails it.
     *
     * @param absence which tests cannot run, and why
     */
    public static void require(boolean isMet, String absence) {
        if (isMet) {
            return;
        }
        if ("required".equals(System.getProperty("quorate.tools"))) {
            fail("cannot run " + absence);
        }
        System.err.println("SKIPPED: " + absence);
        abort(absence);
    }
}
