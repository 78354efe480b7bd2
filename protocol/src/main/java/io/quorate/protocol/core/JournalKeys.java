package io.quorate.protocol.core;

/** The parts of the journal that the shell reads too, to tell people what has happened. */
public final class JournalKeys {
    /** Followed by one of the register's names. The value is a Decision. */
    public static final String DECISIONS = "register/decided/";

    /** Followed by a job's ID, a slash and a number. The value is an Incident. */
    public static final String INCIDENTS = "history/incident/";

    /** Followed by one of the register's names. The shell writes these, since the core knows no date. */
    public static final String DATES = "shell/date/";

    private JournalKeys() {}
}
