package io.quorate.engine.task;

import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import java.io.File;
import java.io.Serializable;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds out whether an executor could read the site's keys.
 *
 * @param privateFiles the absolute paths of the keys, and of whatever else only the coordinator's user may read
 * @param sandboxed whether the site means to keep its keys from jobs, so that such an executor must run none
 */
public record KeyProbe(List<String> privateFiles, boolean sandboxed) implements Serializable {
    public static final KeyProbe NONE = new KeyProbe(List.of(), false);

    /** Adds its own finding to that of the other probes. */
    public ProbeResult before(Supplier<ProbeResult> others) {
        if (privateFiles.stream().map(File::new).noneMatch(File::canRead)) {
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
