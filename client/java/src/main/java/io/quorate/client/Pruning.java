package io.quorate.client;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Expiries;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One look at what a retention period lets go, and the way to remove a dataset on the strength of that look. */
public final class Pruning {
    private final Datasets datasets;
    private final Instant cutoff;
    private final Expired expired;
    private final Map<String, ByteString> readers = new HashMap<>();

    /** @param jobs all that were bound at the time of the look */
    Pruning(Datasets datasets, Instant cutoff, Expired expired, List<JobSummary> jobs) {
        this.datasets = datasets;
        this.cutoff = cutoff;
        this.expired = expired;
        jobs.forEach(job -> Expiries.addReader(job.job(), readers));
    }

    /** The start of the retention period, by the sites' clocks. */
    public Instant cutoff() {
        return cutoff;
    }

    public Expired expired() {
        return expired;
    }

    /**
     * Removes one of the expired datasets, unless a job has asked for it since the look. The sites decide that.
     *
     * @return false if they have kept it, in which case this request never takes effect
     */
    public boolean removeIfUnused(String dataset) {
        if (!expired.datasets().contains(dataset)) {
            throw QuorateException.refused(
                    "dataset " + Untrusted.line(dataset) + " is not among those that have expired");
        }
        return datasets.expire(dataset, readers.getOrDefault(dataset, Expiries.NO_READERS));
    }
}
