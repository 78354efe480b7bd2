package io.quorate.engine.task;

import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import java.io.File;
import java.io.Serializable;
import java.util.function.Supplier;

/**
 * Finds out whether an executor could read the site's keys. The engine is never told where those are, so the executor
 * tries another file that only the coordinator's user may read.
 *
 * @param privateFile its absolute path; empty if nothing is to be tried
 * @param sandboxed whether the site means to keep its keys from jobs, so that such an executor must run none
 */
public record KeyProbe(String privateFile, boolean sandboxed) implements Serializable {
    public static final KeyProbe NONE = new KeyProbe("", false);

    /** Adds its own finding to that of the other probes. */
    public ProbeResult before(Supplier<ProbeResult> others) {
        if (privateFile.isEmpty() || !new File(privateFile).canRead()) {
            return others.get();
        }
        if (sandboxed) {
            return new ProbeResult(
                            Finding.BARRED,
                            "its executor can read the site's private keys; run its Spark worker as another user, and not as root")
                    .readingKeys();
        }
        return others.get().readingKeys();
    }
}
