package io.quorate.protocol.evidence;

/** Whether a proposal's evidence lets a site support it. */
public sealed interface Verdict {
    record Valid() implements Verdict {}

    /** No correct site will ever support it. */
    record Invalid(String reason) implements Verdict {}

    /** It cannot be judged without the decision on this name, which the caller lacks. */
    record Needs(String name) implements Verdict {}

    /** It is valid, but the site lacks something of its own, such as the job's code. Never from {@link Evidence}. */
    record Waiting(String reason) implements Verdict {}
}
