package io.quorate.engine.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.api.LineTally;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MapTallies;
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
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs the maps of a root that have no kept output, as a job of the engine's own. The maps of a new file also hash it.
 * A map that joins small files hashes none but its first, so it runs only if the others have digests.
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

    /** By file, and one more: its first map. */
    private final int[] firstMaps;

    /** By file, the maps that were asked for and have not ended. */
    private final int[] unreadSplits;

    private final Map<Integer, List<ChunksRead>> partlyRead = new HashMap<>();

    /** By map, its first run. Only that one's chunks go into the digest, and a later run may have read other bytes. */
    private final Map<Integer, Long> firstRuns = new HashMap<>();

    /** By file, what its map has thrown, as it does if the file cannot be decoded or is not text. */
    private final SortedMap<Integer, String> failedFiles = new TreeMap<>();

    /** By map, the digest of its splits. Null until it is needed, and while its file has no digest. */
    private final ByteString[] digests;

    /** The files whose outputs have been gathered. That is done as each ends, so that little is left when the machines fall idle. */
    private final BitSet gathered = new BitSet();

    private final SortedMap<Integer, LineTally> tallies = new TreeMap<>();

    /** The maps whose outputs were gathered, and those of them that are not kept yet. */
    private final BitSet fresh = new BitSet();

    private final BitSet unkept = new BitSet();
    private KeptGroup added = new KeptGroup();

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
        this.digests = new ByteString[splits.size()];
        this.firstMaps = new int[files.getFilesCount() + 1];
        splits.forEach(ofMap -> firstMaps[ofMap.get(0).file() + 1]++);
        Arrays.parallelPrefix(firstMaps, Integer::sum);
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
            boolean hasEarlier = kept.hasAny(key::equals);
            for (int map = 0; map < splits.size(); map++) {
                boolean canRun = job().onlyCutsStripes() || areFurtherFilesHashed(map);
                if (canRun && (!hasEarlier || findKept(map).isEmpty())) {
                    tasks.addTasks(numbers.jobTask(stripes.get(0), map));
                    unreadSplits[fileOf(map)]++;
                }
            }
        }
        return tasks.build();
    }

    private int fileOf(int map) {
        return splits.get(map).get(0).file();
    }

    private boolean areFurtherFilesHashed(int map) {
        return splits.get(map).stream().skip(1).allMatch(split -> isHashed(split.file()));
    }

    private boolean hasDigest(int map) {
        return isHashed(fileOf(map)) && areFurtherFilesHashed(map);
    }

    /** Its files must have digests. */
    private ByteString digestOf(int map) {
        if (digests[map] == null) {
            digests[map] = MapOutputCache.digestOfMap(splits.get(map), manifest);
        }
        return digests[map];
    }

    private Optional<MapOutputCache.Output> findKept(int map) {
        return hasDigest(map) ? kept.find(key::equals, digestOf(map), stripes) : Optional.empty();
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
                addChunks(fileOf(mapped.task()), mapped.basis().chunks()).ifPresent(complete::add);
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
            failedFiles.putIfAbsent(fileNamedIn(thrown, job().ownTask(attempt.getTask())), thrown);
        }
        if (whyMissing.isEmpty() && attempt.hasTrouble()) {
            whyMissing = attempt.getTrouble().getDescription();
        } else if (whyMissing.isEmpty() && attempt.getResult().getFailureValue() != 0) {
            whyMissing = "the job fails on " + attempt.getInput() + ": " + thrown;
        }
    }

    /** Of the map's files, the one with the longest path that the text names, or else the first. */
    private int fileNamedIn(String text, int map) {
        return splits.get(map).stream()
                .map(Manifests.Split::file)
                .filter(file -> text.contains(manifest.getFiles(file).getPath()))
                .max(Comparator.comparingInt(
                        file -> manifest.getFiles(file).getPath().length()))
                .orElse(fileOf(map));
    }

    private Optional<Hashed> addChunks(int index, ChunksRead chunks) {
        ManifestFile file = manifest.getFiles(index);
        unreadSplits[index]--;
        if (isHashed(index)) {
            if (unreadSplits[index] == 0) {
                gather(index);
            }
            return Optional.empty();
        }
        partlyRead.computeIfAbsent(index, any -> new ArrayList<>()).add(chunks);
        if (unreadSplits[index] > 0) {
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
        gather(file);
    }

    /** The file must have a digest. */
    private void gather(int file) {
        gathered.set(file);
        LineTally lines = new LineTally();
        int talliedMaps = 0;
        for (int map = firstMaps[file]; map < firstMaps[file + 1]; map++) {
            Optional<RoundState.Output> output = firstOutputOf(map);
            if (output.filter(any -> !any.canBeReported()).isPresent()) {
                whyMissing = "the job " + Limits.TOO_MANY_COUNTERS;
            }
            Optional<MapOutputCache.Output> own = output.filter(RoundState.Output::canBeReported)
                    .map(whole -> job.reuse().toKeep(scan(), whole));
            if (own.isPresent()) {
                added.add(digestOf(map), own.get());
                fresh.set(map);
                unkept.set(map);
            }
            List<Manifests.Split> ofMap = splits.get(map);
            Optional<MapTallies> counted = (own.isPresent() ? own : findKept(map))
                    .flatMap(found -> PreparedFiles.talliesOf(request, found, ofMap.size()));
            if (counted.isPresent()) {
                lines.append(counted.get().first());
                counted.get()
                        .faultyBySplit()
                        .forEach((split, whole) -> tallies.put(ofMap.get(split).file(), whole));
                talliedMaps++;
            }
        }
        if (talliedMaps > 0 && talliedMaps == firstMaps[file + 1] - firstMaps[file]) {
            tallies.put(file, lines);
        }
    }

    private RoundState scan() {
        return job.reuse().rounds().of(0, stripes.get(0));
    }

    /** Empty if the map has not ended, or another run's output has taken the place of the first's. */
    private Optional<RoundState.Output> firstOutputOf(int map) {
        Long run = firstRuns.get(map);
        return run == null ? Optional.empty() : scan().output(map).filter(output -> output.run() == run);
    }

    /** The answer of a preparation that only cuts stripes. Keys that are alike for too long share a stripe. */
    public StripesCut.Builder cut() {
        return starts.map(cuts -> StripesCut.newBuilder()
                        .addAllStripeStarts(Lists.transform(
                                cuts,
                                start -> start.substring(0, Math.min(start.size(), Limits.MAX_STRIPE_START_BYTES)))))
                .orElse(StripesCut.newBuilder().setError("the files cannot be sampled: " + whyMissing));
    }

    /** Keeps the outputs of the files that have been mapped to their end, so that they outlast the engine. */
    public void keepSoFar() {
        if (!request.getKeepNothing()) {
            keep(any -> true);
        }
    }

    private void keep(Predicate<ByteString> isCurrent) {
        // The machines may have deleted those that were replaced since they were gathered.
        unkept.stream()
                .filter(map -> firstOutputOf(map).isEmpty())
                .forEach(map -> added.replace(digestOf(map), output -> Optional.empty()));
        KeptOutputs description = KeptOutputs.newBuilder()
                .setSpecification(MapOutputCache.withoutDataset(request.getSpecification())
                        .clearSplitsPerMap()
                        .clearMapBytes())
                .setPreparedRoot(request.getRoot())
                .setNote(request.getNote())
                .build();
        kept.keep(key, description, added, isCurrent);
        added = new KeptGroup();
        unkept.clear();
    }

    /** Keeps the outputs. Call it once nothing is running. */
    public Prepared.Builder finish() {
        IntStream.range(0, manifest.getFilesCount())
                .filter(file -> isHashed(file) && !gathered.get(file))
                .forEach(this::gather);
        Prepared.Builder answer = Prepared.newBuilder();
        PreparedFiles.judge(request, manifest, failedFiles, tallies).ifPresent(answer::setVerdicts);
        if (request.getKeepNothing()) {
            return answer;
        }
        Supplier<Set<ByteString>> current = Suppliers.memoize(() -> IntStream.range(0, splits.size())
                .filter(this::hasDigest)
                .mapToObj(this::digestOf)
                .collect(Collectors.toSet()));
        keep(map -> stripes.isEmpty() || current.get().contains(map));
        int[] present = IntStream.range(0, splits.size())
                .filter(map -> findKept(map).isPresent())
                .toArray();
        long own = Arrays.stream(present).filter(fresh::get).count();
        long missing = (long) (splits.size() - present.length) * stripes.size();
        return answer.setNewMaps(own * stripes.size())
                .setEarlierMaps((present.length - own) * stripes.size())
                .setMissingMaps(missing)
                .setWhyMissing(
                        missing == 0
                                ? ""
                                : whyMissing.isEmpty() ? "their machine failed or is in quarantine" : whyMissing);
    }
}
