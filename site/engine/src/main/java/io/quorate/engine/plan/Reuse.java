package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.KeepOutputs;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What one job takes from the {@link MapOutputCache}, and what it leaves there. */
public final class Reuse {
    /** So many maps show in which scans a stripe's outputs were made. */
    private static final int MAPS_TO_LOOK_AT = 32;

    /** A map that a preparation has computed. */
    record Mapped(int task, long run, MapBasis basis) {}

    private final JobHandle job;
    private final long owner;
    private final JobRounds rounds;
    private final MapOutputCache kept;
    private final ByteString layout;
    /** Outputs that ignore the limit on rejected lines are kept under this one. */
    private final ByteString layoutWithoutLimit;

    private final Predicate<MapOutputCache.Key> usable;
    private final Predicate<MapOutputCache.Key> usableAsItIs;
    private final Predicate<MapOutputCache.Key> usableWithoutLimit;
    private final SegmentSums unknownSums;

    private final Interner<Optional<List<ByteString>>> starts = Interners.newStrongInterner();
    private final CounterNames counterNames = new CounterNames();
    private final List<Mapped> mapped = new ArrayList<>();

    /** By map, what this job's own scans have set aside. */
    private final Map<Integer, SetAsideRecords> records = new HashMap<>();

    private long setAsideBytes;
    private long writtenBytes;

    /** By map, the digest of its splits. Empty until the manifest is known. */
    private List<ByteString> maps = List.of();

    private Optional<KeepOutputs> verdict = Optional.empty();

    Reuse(JobHandle job, long owner, OpenJob request, MapOutputCache kept) {
        this.owner = owner;
        this.job = job;
        this.rounds = new JobRounds(job);
        this.kept = kept;
        this.layout = MapOutputCache.layoutOf(job.specification());
        this.layoutWithoutLimit = MapOutputCache.layoutOf(MapOutputCache.withoutLimit(job.specification()));
        this.unknownSums = SegmentSums.unknown(job.layout());
        Set<ByteString> manifests = Set.copyOf(request.getReuseManifestsList());
        ByteString own = job.specification().getManifestDigest();
        this.usable = key -> (key.layout().equals(layout) || key.layout().equals(layoutWithoutLimit))
                && ((!key.root().isEmpty()
                                || (key.inputInvalid() && key.manifest().equals(own)))
                        ? request.getReusePrepared()
                        : manifests.contains(key.manifest()));
        this.usableAsItIs = key -> key.layout().equals(layout) && usable.test(key);
        this.usableWithoutLimit = key -> !key.layout().equals(layout) && usable.test(key);
    }

    JobHandle job() {
        return job;
    }

    /** Of the outputs that the job computes. */
    long owner() {
        return owner;
    }

    JobRounds rounds() {
        return rounds;
    }

    /** Whether the manifest should be read, because the job could reuse outputs or is to leave some. */
    public boolean needsManifest() {
        // With several inputs a map sees the datasets' names in its paths, and a correction has another name.
        return maps.isEmpty()
                && job.moreRoots().isEmpty()
                && (kept.hasAny(usable) || verdict.filter(KeepOutputs::getLeave).isPresent());
    }

    /** Whether machines that may have its maps are about to join. */
    boolean awaitsMachines() {
        return kept.returning().areAwaited() && kept.hasAny(usable);
    }

    public void setManifest(Manifest manifest) {
        List<ByteString> digests = MapOutputCache.digestsOfMaps(job, manifest);
        if (digests.size() == job.specification().getMaps()) {
            maps = digests;
        }
    }

    /** Whether some of its maps may have a kept output or set-aside records. */
    public boolean mayNeedNoInput() {
        return !records.isEmpty() || (!maps.isEmpty() && kept.hasAny(usable));
    }

    /** What this job, or else an earlier one, has set aside of the map for all of these stripes. */
    Optional<SetAsideRecords> recordsOf(int map, List<Integer> stripes) {
        return Optional.ofNullable(records.get(map))
                .filter(own -> own.covers(stripes))
                .or(() -> find(
                                map,
                                output -> kept.recordsOf(output)
                                        .filter(old -> old.covers(stripes))
                                        .isPresent())
                        .flatMap(kept::recordsOf));
    }

    void discardRecords(int map) {
        drop(map, List.of());
    }

    private Optional<MapOutputCache.Output> find(int map, List<Integer> stripes) {
        return find(map, output -> output.stripes().containsAll(stripes));
    }

    private Optional<MapOutputCache.Output> find(int map, Predicate<MapOutputCache.Output> fits) {
        if (map >= maps.size()) {
            return Optional.empty();
        }
        return kept.find(usableAsItIs, maps.get(map), fits)
                .or(() ->
                        kept.find(usableWithoutLimit, maps.get(map), fits).filter(MapOutputCache.Output::ignoresLimit));
    }

    /**
     * Those of the stripes that should share a scan. A scan can reuse only an output that has all of its stripes, so
     * stripes stay apart if their outputs were made apart, or if only one of them has any.
     */
    List<List<Integer>> scansOf(List<Integer> stripes) {
        return stripes.stream().collect(Collectors.groupingBy(this::usualScanOf)).values().stream()
                .filter(scan -> scan.size() > 1)
                .toList();
    }

    private List<Integer> usualScanOf(int stripe) {
        Multiset<List<Integer>> scans = HashMultiset.create();
        for (int map = 0; map < maps.size(); map += 1 + maps.size() / MAPS_TO_LOOK_AT) {
            ByteString digest = maps.get(map);
            scans.add(find(map, List.of(stripe))
                    .map(MapOutputCache.Output::stripes)
                    .or(() -> kept.stripesBeside(usable.and(any -> awaitsMachines()), digest, stripe))
                    .orElse(List.of()));
        }
        return scans.elementSet().stream()
                .filter(scan -> !scan.isEmpty())
                .max(Comparator.comparingInt(scans::count))
                .orElse(List.of());
    }

    /**
     * Gives the scan the map's kept output, and returns whether there was one.
     *
     * @param inDoubt whether the map is to be computed afresh, because it lost a vote or could not be read
     */
    boolean takeKept(RoundState scan, int map, boolean inDoubt) {
        if (inDoubt) {
            drop(map, scan.stripes());
        }
        Optional<MapOutputCache.Output> found = find(map, scan.stripes());
        found.ifPresent(output -> {
            List<KeptAttempt> attempts = output.stripes().equals(scan.stripes())
                    ? output.attempts()
                    : scan.stripes().stream()
                            .map(stripe ->
                                    output.attempts().get(output.stripes().indexOf(stripe)))
                            .toList();
            scan.put(map, new RoundState.Output(attempts, output.place(), unknownSums, 0, Optional.empty(), true));
        });
        return found.isPresent();
    }

    private void drop(int map, List<Integer> stripes) {
        records.remove(map);
        if (map < maps.size()) {
            kept.drop(layout, maps.get(map), stripes);
            kept.drop(layoutWithoutLimit, maps.get(map), stripes);
        }
    }

    /** Notes what a run has computed. */
    RoundState.Output outputOf(BatchAttempt run, int task, TaskReport.Computed computed) {
        writtenBytes += computed.attempts().stream()
                .mapToLong(each -> each.getResult().getOutputBytes())
                .sum();
        MapBasis basis = computed.basis();
        if (!basis.setAside().isEmpty()) {
            records.put(task, new SetAsideRecords(run.machine, basis.setAside()));
            setAsideBytes += basis.setAside().stream()
                    .mapToLong(SetAsideRange::lengthBytes)
                    .sum();
        }
        if (job.preparing()) {
            mapped.add(new Mapped(task, run.id, basis));
        }
        return new RoundState.Output(
                computed.attempts().stream()
                        .map(each -> KeptAttempt.of(each, counterNames))
                        .toList(),
                new RoundState.Place(Assignment.outputOf(owner, run.id, task), task, run.machine),
                computed.fingerprints(),
                run.inputFingerprint,
                starts.intern(Optional.of(basis.stripeStarts()).filter(any -> basis.reusable())),
                false);
    }

    List<Mapped> takeMapped() {
        List<Mapped> taken = List.copyOf(mapped);
        mapped.clear();
        return taken;
    }

    long writtenBytes() {
        return writtenBytes;
    }

    /** Only records of the same read go with the output, since another may have seen other bytes or stripes. */
    MapOutputCache.Output toKeep(RoundState scan, RoundState.Output output) {
        return new MapOutputCache.Output(
                scan.stripes(),
                output.attempts(),
                output.place(),
                output.attempts().stream()
                        .mapToLong(each -> each.withoutCounters().getResult().getOutputBytes())
                        .sum(),
                Optional.ofNullable(records.get(output.place().task())).filter(same -> same.run() == output.run()),
                setAsideBytes);
    }

    /** The job has ended. This takes effect when it is closed. */
    public void ended(KeepOutputs how) {
        verdict = Optional.of(how);
    }

    void close() {
        if (verdict.isEmpty() || maps.isEmpty()) {
            return;
        }
        Set<Integer> doubtful = Set.copyOf(verdict.get().getDoubtfulTasksList());
        doubtful.stream()
                .filter(job.stripes()::contains)
                .forEach(task -> drop(job.ownTask(task), List.of(job.stripes().stripeOf(task))));
        if (verdict.get().getLeave()) {
            leave(doubtful);
        }
    }

    /** A machine may have sampled other starts than the rest, so the outputs are sorted by theirs, and the most are kept. */
    private void leave(Set<Integer> doubtful) {
        Map<List<ByteString>, KeptGroup> byStarts = new HashMap<>();
        Function<List<ByteString>, KeptGroup> with = cuts -> byStarts.computeIfAbsent(cuts, key -> new KeptGroup());
        for (RoundState scan : rounds.all()) {
            for (int map : scan.round() == 0 ? scan.wanted() : Set.<Integer>of()) {
                if (scan.isPending(map)
                        || scan.stripes().stream().anyMatch(stripe -> doubtful.contains(job.jobTask(map, stripe)))) {
                    continue;
                }
                RoundState.Output output = scan.output(map).orElseThrow();
                if (output.isReused()) {
                    find(map, scan.stripes())
                            .ifPresent(same -> with.apply(job.specification().getStripeStartsList())
                                    .add(maps.get(map), same));
                } else if (output.canBeReported()) {
                    output.reusableWith().ifPresent(cuts -> with.apply(cuts).add(maps.get(map), toKeep(scan, output)));
                }
            }
        }
        byStarts.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getValue().size()))
                .filter(most -> most.getKey().stream().allMatch(start -> start.size() <= Limits.MAX_STRIPE_START_BYTES))
                .filter(most -> most.getValue().bytesAt(any -> true) <= kept.limitBytes())
                .ifPresent(most -> {
                    boolean ignoreLimit = most.getValue().outputs().allMatch(MapOutputCache.Output::ignoresLimit);
                    boolean inputInvalid = verdict.orElseThrow().getInputInvalid();
                    Specification used = (ignoreLimit
                                    ? MapOutputCache.withoutLimit(job.specification())
                                    : job.specification())
                            .toBuilder()
                                    .clearStripeStarts()
                                    .addAllStripeStarts(most.getKey())
                                    .build();
                    kept.keep(
                            new MapOutputCache.Key(
                                    MapOutputCache.layoutOf(used), "", used.getManifestDigest(), inputInvalid),
                            KeptOutputs.newBuilder()
                                    .setSpecification(used)
                                    .setInputInvalid(inputInvalid)
                                    .setNote(verdict.orElseThrow().getNote())
                                    .build(),
                            most.getValue(),
                            earlier -> false);
                });
    }
}
