package io.quorate.protocol.evidence;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Counter;

/** The bounds on what the register binds. They keep every decision within one message of 4 MiB. */
public final class Limits {
    public static final int MAX_PROPOSAL_BYTES = 2 << 20;

    public static final int MAX_ROUNDS = 8;

    /** Datasets that one job reads. A warehouse's schema has a few dozen tables, and a site remembers each input for ever. */
    public static final int MAX_INPUTS = 64;

    /** In one stripe: ten times the largest job planned for. A site keeps some hundred bytes for each task. */
    public static final int MAX_TASKS = 1 << 20;

    /** Room for eight stripes of that size. */
    public static final int MAX_TASKS_IN_ALL_STRIPES = 1 << 23;

    /** Enough for one stripe for each set of f+1 sites among seven. Each adds a result, and a statement for each site. */
    public static final int MAX_STRIPES = 64;

    public static final int MAX_STRIPE_START_BYTES = 256;

    /** For so many roots or datasets, programs and layouts an engine keeps map outputs. The least recent give way. */
    public static final int MAX_KEPT_LAYOUTS = 16;

    /** So many files are sampled for the starts of a prepared job's stripes. */
    public static final int MAX_SAMPLED_FILES = 256;

    /** Each takes up to five of the 5,000 fields that a request may have. */
    public static final int MAX_CHECKSUMMED_FILES = 960;

    /** For one round of all stripes together. A result lists each part in at most 47 bytes, so this many take 1.5 MiB. */
    public static final int MAX_PARTITIONS = 32_768;

    /** Each is listed with a second digest. */
    public static final int MAX_PARTS_IN_FOLDERS = MAX_PARTITIONS / 2;

    /** Of one root, on a site's console. Each is a row there, and has metrics of its own. */
    public static final int MAX_WATCHED_GLOBS = 1_000;

    /** Room for a Hadoop job's whole configuration. Larger things travel as shipped files. */
    public static final int MAX_SPECIFICATION_BYTES = 256 << 10;

    /** For a root and a class's name: the longest key that object stores take. */
    public static final int MAX_PATH_BYTES = 1_024;

    /** For each of a failure statement's two texts: a stack trace of about 200 frames. */
    public static final int MAX_FAILURE_TEXT_BYTES = 16 << 10;

    /** Of a longer text. It leaves room for a command's last 4 KiB of stderr, even if each byte has become three. */
    private static final int FAILURE_START_BYTES = 4_000;

    /** A year, so that adding a deadline to a time cannot overflow. */
    public static final long MAX_DEADLINE_MILLIS = 365L * 24 * 3_600_000;

    /** Of all the roots that a derived dataset shares with its ancestors: a chain of over 100 corrections. */
    public static final int MAX_BASE_ROOTS_BYTES = 8 << 10;

    /** One, unless a job puts an end to rival corrections. Every site remembers each link for ever. */
    public static final int MAX_SUPERSEDED = 4;

    /**
     * For the totals of a job's counters, which are part of its outcome. That is about 5,000 counters with short names,
     * and more than any one task may have.
     */
    public static final int MAX_COUNTER_BYTES = 256 << 10;

    /** What a counter takes beside its name: more than its value and framing do on the wire. */
    public static final int BYTES_PER_COUNTER = 24;

    /** For people, after the job's name. */
    public static final String TOO_MANY_COUNTERS =
            ("has too many counters: they may take %d KiB, and each takes %d bytes and its name. The reducers of one"
                            + " stripe have only an equal share of that. Emit such figures as output, or use fewer stripes, and submit it under a new ID")
                    .formatted(MAX_COUNTER_BYTES >> 10, BYTES_PER_COUNTER);

    /** So many machines of one phase are named as late. It keeps a row of {@code explain} readable. */
    public static final int MAX_LATE_MACHINES = 8;

    private Limits() {}

    /**
     * No site knows the names in all stripes, so each stripe has its own share. The last reports all that the mappers
     * count, and so has the whole room. The outcome has space for that in place of parts, if the job has at most half of those that it may have.
     */
    public static int counterBytesOf(int stripe, Stripes stripes, boolean hasFolders) {
        boolean hasSpace = stripes.parts() <= (hasFolders ? MAX_PARTS_IN_FOLDERS : MAX_PARTITIONS) / 2;
        return stripe == stripes.count() - 1 && hasSpace ? MAX_COUNTER_BYTES : MAX_COUNTER_BYTES / stripes.count();
    }

    public static int bytesOf(Counter counter) {
        return BYTES_PER_COUNTER + counter.getNameBytes().size();
    }

    /** As much of the text as a failure statement may carry: its start and its end. */
    public static String clipFailureText(String text) {
        ByteString bytes = ByteString.copyFromUtf8(text);
        if (bytes.size() <= MAX_FAILURE_TEXT_BYTES) {
            return text;
        }
        // The pieces of a character that is cut in two become up to four replacement characters of three bytes.
        String gap = "...";
        int endBytes = MAX_FAILURE_TEXT_BYTES - FAILURE_START_BYTES - gap.length() - 4 * 3;
        return bytes.substring(0, FAILURE_START_BYTES).toStringUtf8()
                + gap
                + bytes.substring(bytes.size() - endBytes).toStringUtf8();
    }
}
