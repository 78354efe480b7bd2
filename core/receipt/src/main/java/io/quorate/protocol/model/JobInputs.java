package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.JobInput;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.stream.Stream;

/** The datasets that a job reads. Their manifests are joined in this order, and a job's file is a position in that list. */
public final class JobInputs {
    private JobInputs() {}

    public static List<JobInput> of(Specification job) {
        return Stream.concat(Stream.of(first(job)), job.getMoreInputsList().stream())
                .toList();
    }

    public static List<String> names(Specification job) {
        return of(job).stream().map(JobInput::getDataset).toList();
    }

    public static List<ByteString> manifests(Specification job) {
        return of(job).stream().map(JobInput::getManifestDigest).toList();
    }

    /** The names, for people. */
    public static String describe(Specification job) {
        return String.join(", ", names(job));
    }

    /** The input that has the file at this position of the joined list. */
    public static JobInput holding(Specification job, int file) {
        for (int index = job.getMoreInputsCount() - 1; index >= 0; index--) {
            if (job.getMoreInputs(index).getFirstFile() <= file) {
                return job.getMoreInputs(index);
            }
        }
        return first(job);
    }

    private static JobInput first(Specification job) {
        return JobInput.newBuilder()
                .setDataset(job.getDataset())
                .setManifestDigest(job.getManifestDigest())
                .build();
    }
}
