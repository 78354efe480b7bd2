package io.quorate.engine.plan;

import com.google.common.collect.Iterables;
import io.quorate.api.LineTally;
import io.quorate.api.RejectLimit;
import io.quorate.api.RejectReport;
import io.quorate.engine.model.MapTallies;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.ManifestOrBuilder;
import io.quorate.protocol.wire.PrepareFiles;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

/** Judges prepared files as the job's reducers will, from the tallies that their maps have left. It stops no job. */
public final class PreparedFiles {
    private PreparedFiles() {}

    /** Throws {@link IllegalArgumentException} if the limit is malformed. */
    public static RejectLimit limitOf(PrepareFiles request) {
        return request.getMaxRejected().isEmpty() ? RejectLimit.DEFAULT : RejectLimit.parse(request.getMaxRejected());
    }

    /**
     * Empty unless the last stripe was asked for, since only its maps see every rejected line.
     *
     * @param failures one for each file on which a map has failed, so that no limit lets it through
     */
    static Optional<FileVerdicts> judge(
            PrepareFiles request,
            ManifestOrBuilder files,
            SortedMap<Integer, String> failures,
            SortedMap<Integer, LineTally> tallies) {
        if (!request.getStripesList().contains(lastStripeOf(request))) {
            return Optional.empty();
        }
        RejectLimit limit = limitOf(request);
        RejectReport report = new RejectReport();
        SortedSet<Integer> refused = new TreeSet<>(failures.keySet());
        tallies.forEach((file, whole) -> {
            String path = files.getFiles(file).getPath();
            report.add(path, whole, limit);
            if (limit.objectionTo(path, whole).isPresent()) {
                refused.add(file);
            }
        });
        return Optional.of(FileVerdicts.newBuilder()
                .setInvalidFiles(failures.size() + report.filesOverLimit())
                .addAllObjections(Iterables.limit(
                        Iterables.concat(failures.values(), report.objections()), RejectReport.MAX_FILES))
                .setPathMarks(PathMarks.pack(refused.stream()
                        .mapToLong(file -> PathMarks.of(files.getFiles(file).getPath()))))
                .build());
    }

    private static int lastStripeOf(PrepareFiles request) {
        return Math.max(1, request.getSpecification().getStripes()) - 1;
    }

    /** Empty unless the map's files can be judged. */
    static Optional<MapTallies> talliesOf(PrepareFiles request, MapOutputCache.Output output, int splits) {
        int lastStripe = lastStripeOf(request);
        if (!request.getStripesList().contains(lastStripe)) {
            return Optional.empty();
        }
        KeptAttempt attempt = output.attempts().get(output.stripes().indexOf(lastStripe));
        return MapTallies.read(attempt.withoutCounters().getLineTally(), splits);
    }
}
