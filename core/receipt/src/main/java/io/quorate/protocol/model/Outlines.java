package io.quorate.protocol.model;

import io.quorate.protocol.wire.JobOutline;
import io.quorate.protocol.wire.Specification;

/**
 * Shows what a job in folders computed, without its binding. That holds the job's salt, the digests of its input, against
 * which a guess could be tested, and perhaps keys from that input.
 */
public final class Outlines {
    private Outlines() {}

    public static JobOutline of(Specification job) {
        return JobOutline.newBuilder()
                .setShown(shownOf(job))
                .setHidden(Digests.salted(job, Digests.withoutSalt(job)))
                .build();
    }

    /** A field that is added to specifications stays hidden until it is named here. */
    public static Specification shownOf(Specification job) {
        Specification.Builder shown = Specification.newBuilder()
                .setDataset(job.getDataset())
                .setCodeDigest(job.getCodeDigest())
                .setClassName(job.getClassName())
                .addAllParameters(job.getParametersList())
                .addAllFiles(job.getFilesList())
                .addAllPartitions(job.getPartitionsList())
                .setStripes(job.getStripes());
        job.getMoreInputsList().forEach(input -> shown.addMoreInputsBuilder().setDataset(input.getDataset()));
        return shown.build();
    }
}
