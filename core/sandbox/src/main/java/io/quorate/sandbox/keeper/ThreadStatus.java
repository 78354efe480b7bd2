package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;

/** A thread's {@code /proc/N/status}, at one moment. All its numbers are 0 once the thread is gone. */
record ThreadStatus(String text) {
    /** SIGCHLD, SIGCONT, SIGURG and SIGWINCH. */
    private static final long IGNORED_BY_DEFAULT = 0x8430000;

    /** SIGSTOP, SIGTSTP, SIGTTIN and SIGTTOU. */
    private static final long STOPPING_BY_DEFAULT = 0x3c0000;

    static ThreadStatus of(long thread) {
        return new ThreadStatus(MACHINE.content("/proc/" + thread + "/status"));
    }

    int process() {
        return (int) last("Tgid", 10);
    }

    int parent() {
        return (int) last("PPid", 10);
    }

    /** In its own PID namespace. */
    long innerNumber() {
        return last("NSpid", 10);
    }

    boolean hasSiblings() {
        return last("Threads", 10) > 1;
    }

    boolean ignores(int signal) {
        return has(last("SigIgn", 16) | (IGNORED_BY_DEFAULT & ~last("SigCgt", 16)), signal);
    }

    boolean isStoppedBy(int signal) {
        return has(STOPPING_BY_DEFAULT & ~last("SigCgt", 16), signal);
    }

    boolean blocks(int signal) {
        return has(last("SigBlk", 16), signal);
    }

    static boolean has(long signals, int signal) {
        return (signals >> (signal - 1) & 1) != 0;
    }

    private long last(String field, int radix) {
        return lastNumber(text, field, radix);
    }

    /** Of the line for that field, in a file of this format. It is 0 without one. */
    static long lastNumber(String text, String field, int radix) {
        int start = ("\n" + text).indexOf("\n" + field + ":");
        int end = text.indexOf('\n', start);
        return start < 0 || end < 0 ? 0 : Long.parseUnsignedLong(text, text.lastIndexOf('\t', end) + 1, end, radix);
    }
}
