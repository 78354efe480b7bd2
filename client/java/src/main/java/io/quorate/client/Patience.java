package io.quorate.client;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a client waits where its caller has no say. A wrong choice costs time, or ends in "no
 * answer"; it never changes what is believed.
 *
 * @param answer for a site to answer a plain question, connecting included
 * @param report for the sites' views, which are worth showing even when some are missing
 * @param grace the least that the last sites are given, once enough others have answered
 * @param straggler the least that a live site is given to finish taking in a dataset, once enough others have
 */
record Patience(Duration answer, Duration report, Duration grace, Duration straggler) {
    /** The grace is almost four round trips of 80 ms. A cold engine takes about ten seconds to its first task. */
    static final Patience DEFAULT =
            new Patience(Duration.ofSeconds(15), Duration.ofSeconds(4), Duration.ofMillis(300), Duration.ofSeconds(20));

    /** Between two looks at a wait that goes on. About 2 s, which a healthy call on a distant link does not take. */
    Duration poll() {
        return grace.multipliedBy(7);
    }

    /**
     * For a quorum that has just answered to bind a name. An answer waits for one sync of a journal. A decision waits for
     * several in a row in each round, and slow sites need several rounds, until the rounds' timeouts have grown.
     */
    Duration decision() {
        return answer.multipliedBy(6);
    }

    /** For a quorum to answer a submission that has no timeout: long enough for sites to restart. */
    Duration restart() {
        return answer.multipliedBy(2);
    }

    static Deadline after(Duration time) {
        return Deadline.after(TimeUnit.NANOSECONDS.convert(time), TimeUnit.NANOSECONDS);
    }
}
