package io.quorate.engine.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.JobHandle;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.StripesCut;
import io.quorate.store.ChunksRead;
import io.quorate.store.UnhashedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Runs the maps of a root that have no kept output, as a job of the engine's own. The maps of a new file also hash it.
 * Their outputs are kept under the digest that their own chunks add up to, and not at all if they add up to none.
 */
public final class PreparationJob {
    /** A new file that has been read to its end. The shell stores its index and calls {@link #indexed}, or else {@link #notWhole}. */
    public record Hashed(int file, String path, long lengthBytes, List<ChunksRead> reads) {}

    /** For half a minute a map may keep its core while a job or a hashing is under way. Nobody can take a core from it. */
    static final int YIELD_AFTER_TICKS = 60;

    /** Half a minute for stopped maps to leave their cores. */
    private static final int STOP_TICKS = 60;

    private final PrepareFiles request;
    private final JobStages job;
    private final MapOutputCache kept;
    private final MapOutputCache.Key key;
    private final List<EngineEvent> events;
    private final List<Integer> stripes;
    private final Manifest.Builder manifest;
    private final List<List<Manifests.Split>> splits;
    private final long roomBytes;
    private final int[] unreadSplits;
    private final Map<Integer, List<ChunksRead>> partlyRead = new HashMap<>();

    /** By map, its first run. Only that one's chunks go into the digest, and a later run may have read other bytes. */
    private final Map<Integer, Long> firstRuns = new HashMap<>();

    /** By file, what its map has thrown, as it does if the file cannot be decoded or is not text. */
    private final SortedMap<Integer, String> failedFiles = new TreeMap<>();

    private Optional<List<ByteString>> starts = Optional.empty();
    private String whyMissing = "";
    private boolean stopping;
    private boolean interrupted;
    private int contendedTicks;
    private int interruptedTicks;

    PreparationJob(PrepareFiles request, Manifest files, JobStages job, MapOutputCache kept, List<EngineEvent> events) {
        this.request = request;
        this.job = job;
        this.kept = kept;
        this.key = new MapOutputCache.Key(
                MapOutputCache.layoutOf(request.getSpecification()), request.getRoot(), ByteString.EMPTY);
        this.roomBytes = job.job().onlyCutsStripes() ? Long.MAX_VALUE : kept.roomBytes(key);
        this.events = events;
        this.stripes = request.getStripesList().stream().distinct().sorted().toList();
        this.manifest = files.toBuilder();
        this.splits = job.job().splitsByMap(files);
        this.unreadSplits = new int[files.getFilesCount()];
        splits.forEach(ofMap -> unreadSplits[ofMap.get(0).file()]++);
        long totalBytes = files.getFilesList().stream()
                .mapToLong(ManifestFile::getLengthBytes)
                .sum();
        job.batching().sizeFor(totalBytes / Math.max(1, splits.size()));
    }

    public JobHandle job() {
        return job.job();
    }

    /** The maps to ask for. */
    public RunTasks start() {
        RunTasks.Builder tasks = RunTasks.newBuilder().setJobId(job().id());
        if (request.getKeepNothing()) {
            job.setAside().stop();
        }
        if (!stripes.isEmpty() && mayGoOn()) {
            job.reuse().rounds().newScan(stripes);
            Stripes numbers = job().stripes();
            List<ByteString> earlier =
                    kept.hasAny(key::equals) ? MapOutputCache.digestsOfMaps(job(), manifest.build()) : List.of();
            IntStream.range(0, splits.size())
                    .filter(map ->
                            earlier.isEmpty() || findKept(earlier.get(map)).isEmpty())
                    .forEach(map -> tasks.addTasks(numbers.jobTask(stripes.get(0), map)));
        }
        return tasks.build();
    }

    private Optional<MapOutputCache.Output> findKept(ByteString map) {
        return kept.find(key::equals, map, stripes);
    }

    private boolean mayGoOn() {
        if (!stopping && job.reuse().writtenBytes() >= roomBytes) {
            stop("the site keeps no more than " + (kept.limitBytes() >> 20) + " MiB; its engine.keep_size sets that");
        }
        return !stopping;
    }

    private void stop(String why) {
        whyMissing = why;
        stopping = true;
    }

    /** Gives up the running maps too. The files that were mapped to their end are still kept. */
    public void interrupt(String why) {
        if (!interrupted) {
            interrupted = true;
            stop(why);
            job.windDown();
        }
        job.runs().forEach(BatchAttempt::stop);
    }

    /** @param contended whether a job or a hashing needs cores */
    void tick(boolean contended) {
        contendedTicks = contended ? contendedTicks + 1 : 0;
        if (interrupted) {
            interruptedTicks++;

        } else if (contendedTicks >= YIELD_AFTER_TICKS
                && job.runs().stream().anyMatch(run -> run.taskTicks >= YIELD_AFTER_TICKS)) {
            interrupt("its maps were slow, and gave way to a job or a hashing; prepare again when that has ended");
        }
    }

    /** Present if it was interrupted long ago and still runs, so that it has to be closed without keeping anything. */
    public Optional<String> whyOverdue() {
        return Optional.of(whyMissing).filter(any -> interruptedTicks > STOP_TICKS);
    }

    public int endedMaps() {
        return firstRuns.size();
    }

    public boolean isRunning() {
        return job.isUnderWay() || job.reuse().rounds().all().stream().anyMatch(RoundState::hasWaiting);
    }

    /** Takes note of the maps that have ended, and returns the files that they have completed. */
    public List<Hashed> advance() {
        events.stream().map(EngineEvent::getAttempt).forEach(this::explain);
        events.clear();
        List<Hashed> complete = new ArrayList<>();
        for (Reuse.Mapped mapped : job.reuse().takeMapped()) {
            if (!mapped.basis().reusable()) {
                stop(
                        "this job's maps depend on the whole dataset, since it sorts, or its mapper sees its task's number");
            } else if (job().onlyCutsStripes()) {
                starts = Optional.of(mapped.basis().stripeStarts());
            } else if (firstRuns.putIfAbsent(mapped.task(), mapped.run()) == null) {
                addChunks(
                                splits.get(mapped.task()).get(0).file(),
                                mapped.basis().chunks())
                        .ifPresent(complete::add);
            }
        }
        if (!mayGoOn()) {
            job.windDown();
        }
        return complete;
    }

    private void explain(Attempt attempt) {
        String thrown = attempt.getDetail().lines().findFirst().orElse("");
        if (attempt.getResult().getFailure() == FailureKind.FAILURE_KIND_EXCEPTION) {
            failedFiles.putIfAbsent(
                    splits.get(job().ownTask(attempt.getTask())).get(0).file(), thrown);
        }
        if (whyMissing.isEmpty() && attempt.hasTrouble()) {
            whyMissing = attempt.getTrouble().getDescription();
        } else if (whyMissing.isEmpty() && attempt.getResult().getFailureValue() != 0) {
            whyMissing = "the job fails on " + attempt.getInput() + ": " + thrown;
        }
    }

    private Optional<Hashed> addChunks(int index, ChunksRead chunks) {
        ManifestFile file = manifest.getFiles(index);
        if (isHashed(index)) {
            return Optional.empty();
        }
        partlyRead.computeIfAbsent(index, any -> new ArrayList<>()).add(chunks);
        if (--unreadSplits[index] > 0) {
            return Optional.empty();
        }
        return Optional.of(new Hashed(index, file.getPath(), file.getLengthBytes(), partlyRead.remove(index)));
    }

    public void notWhole(String path) {
        whyMissing = path + " was not read whole, or changed while it was read";
    }

    private boolean isHashed(int file) {
        return !manifest.getFiles(file).getDigest().equals(UnhashedFile.NO_DIGEST);
    }

    public void indexed(int file, ManifestFile withDigest) {
        manifest.setFiles(file, withDigest);
    }

    /** The answer of a preparation that only cuts stripes. Keys that are alike for too long share a stripe. */
    public StripesCut.Builder cut() {
        return starts.map(cuts -> StripesCut.newBuilder()
                        .addAllStripeStarts(Lists.transform(
                                cuts,
                                start -> start.substring(0, Math.min(start.size(), Limits.MAX_STRIPE_START_BYTES)))))
                .orElse(StripesCut.newBuilder().setError("the files cannot be sampled: " + whyMissing));
    }

    /** Keeps the outputs. Call it once nothing is running. */
    public Prepared.Builder finish() {
        List<ByteString> maps = MapOutputCache.digestsOfMaps(job(), manifest.build());
        ListMultimap<ByteString, MapOutputCache.Output> added = ArrayListMultimap.create();
        firstRuns.forEach((map, run) -> {
            RoundState scan = job.reuse().rounds().of(0, stripes.get(0));
            if (scan.output(map).filter(output -> !output.canBeReported()).isPresent()) {
                whyMissing = "the job " + Limits.TOO_MANY_COUNTERS;
            }
            scan.output(map)
                    .filter(output -> output.run() == run
                            && output.canBeReported()
                            && isHashed(splits.get(map).get(0).file()))
                    .ifPresent(output -> added.put(maps.get(map), job.reuse().toKeep(scan, output)));
        });
        Prepared.Builder answer = Prepared.newBuilder();
        PreparedFiles.judge(
                        request,
                        manifest.build(),
                        splits,
                        failedFiles,
                        map -> added.get(maps.get(map)).stream().findFirst().or(() -> findKept(maps.get(map))))
                .ifPresent(answer::setVerdicts);
        if (request.getKeepNothing()) {
            return answer;
        }
        KeptOutputs description = KeptOutputs.newBuilder()
                .setSpecification(MapOutputCache.withoutDataset(request.getSpecification())
                        .clearSplitsPerMap()
                        .clearMapBytes())
                .setPreparedRoot(request.getRoot())
                .setNote(request.getNote())
                .build();
        kept.keep(key, description, added, stripes.isEmpty() ? any -> true : Set.copyOf(maps)::contains);
        List<ByteString> present =
                maps.stream().filter(map -> findKept(map).isPresent()).toList();
        long fresh = present.stream().filter(added::containsKey).count();
        long missing = (long) (maps.size() - present.size()) * stripes.size();
        return answer.setNewMaps(fresh * stripes.size())
                .setEarlierMaps((present.size() - fresh) * stripes.size())
                .setMissingMaps(missing)
                .setWhyMissing(
                        missing == 0
                                ? ""
                                : whyMissing.isEmpty() ? "their machine failed or is in quarantine" : whyMissing);
    }
}
