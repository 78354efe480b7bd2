package io.quorate.engine.plan;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.api.Bytes;
import io.quorate.api.BytesReader;
import io.quorate.api.LineTally;
import io.quorate.api.RejectLimit;
import io.quorate.api.RejectReport;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.ManifestOrBuilder;
import io.quorate.protocol.wire.PrepareFiles;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;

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

    /**
     * Empty unless the file can be judged.
     *
     * @param outputs of all its maps, in order
     */
    static Optional<LineTally> tallyOf(PrepareFiles request, List<Optional<MapOutputCache.Output>> outputs) {
        int lastStripe = lastStripeOf(request);
        if (outputs.isEmpty() || !request.getStripesList().contains(lastStripe)) {
            return Optional.empty();
        }
        LineTally whole = new LineTally();
        for (Optional<MapOutputCache.Output> output : outputs) {
            Optional<LineTally> tally = output.flatMap(found -> tallyIn(found, lastStripe));
            if (tally.isEmpty()) {
                return Optional.empty();
            }
            whole.append(tally.get());
        }
        return Optional.of(whole);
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
