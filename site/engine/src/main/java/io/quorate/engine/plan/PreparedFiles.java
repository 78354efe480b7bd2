package io.quorate.engine.plan;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.api.Bytes;
import io.quorate.api.BytesReader;
import io.quorate.api.LineTally;
import io.quorate.api.RejectLimit;
import io.quorate.api.RejectReport;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.PrepareFiles;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** Judges prepared files as the job's reducers will, from the tallies that their maps have left. It stops no job. */
public final class PreparedFiles {
    /** More than a tally without reasons takes. */
    private static final int MAX_TALLY_BYTES = 1_024;

    private PreparedFiles() {}

    /** Throws {@link IllegalArgumentException} if the limit is malformed. */
    public static RejectLimit limitOf(PrepareFiles request) {
        return request.getMaxRejected().isEmpty() ? RejectLimit.DEFAULT : RejectLimit.parse(request.getMaxRejected());
    }

    /**
     * Empty unless the last stripe was asked for, since only its maps see every rejected line.
     *
     * @param splits by map, in the order of files and offsets. Each map has one
     * @param failures one for each file on which a map has failed, so that no limit lets it through
     */
    static Optional<FileVerdicts> judge(
            PrepareFiles request,
            Manifest files,
            List<List<Manifests.Split>> splits,
            SortedMap<Integer, String> failures,
            IntFunction<Optional<MapOutputCache.Output>> outputOfMap) {
        int lastStripe = Math.max(1, request.getSpecification().getStripes()) - 1;
        if (!request.getStripesList().contains(lastStripe)) {
            return Optional.empty();
        }
        RejectLimit limit = limitOf(request);
        RejectReport report = new RejectReport();
        SortedSet<Integer> refused = new TreeSet<>(failures.keySet());
        for (int map = 0; map < splits.size(); ) {
            int file = splits.get(map).get(0).file();
            LineTally whole = new LineTally();
            boolean isWhole = true;
            for (; map < splits.size() && splits.get(map).get(0).file() == file; map++) {
                Optional<LineTally> tally = outputOfMap.apply(map).flatMap(output -> tallyIn(output, lastStripe));
                tally.ifPresent(whole::append);
                isWhole &= tally.isPresent();
            }
            if (isWhole) {
                String path = files.getFiles(file).getPath();
                report.add(path, whole, limit);
                if (limit.objectionTo(path, whole).isPresent()) {
                    refused.add(file);
                }
            }
        }
        return Optional.of(FileVerdicts.newBuilder()
                .setInvalidFiles(failures.size() + report.filesOverLimit())
                .addAllObjections(Iterables.limit(
                        Iterables.concat(failures.values(), report.objections()), RejectReport.MAX_FILES))
                .setPathMarks(PathMarks.pack(refused.stream()
                        .mapToLong(file -> PathMarks.of(files.getFiles(file).getPath()))))
                .build());
    }

    private static Optional<LineTally> tallyIn(MapOutputCache.Output output, int stripe) {
        ByteString written = output.attempts()
                .get(output.stripes().indexOf(stripe))
                .withoutCounters()
                .getLineTally();
        try {
            return Optional.of(written)
                    .filter(any -> !written.isEmpty() && written.size() <= MAX_TALLY_BYTES)
                    .map(any -> LineTally.read(new BytesReader().of(Bytes.of(written.toByteArray())))
                            .withoutReasons());
        } catch (RuntimeException madeUpByTheJobOrItsMachine) {
            return Optional.empty();
        }
    }
}
