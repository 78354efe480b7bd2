package io.quorate.engine.plan;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.quorate.api.RejectLimit;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.OutputId;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.ManifestOrBuilder;
import io.quorate.protocol.wire.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The map outputs that have outlived their jobs. An output is found by two digests, which together cover all that it can
 * depend on: that of the program and its layout, and that of its splits. A prepared output outlives its executor, and with the {@link KeptList} its engine. It is <em>away</em> until an
 * executor of the same machine has found it on the disk. No job gets it meanwhile, but it can be voided.
 */
public final class MapOutputCache {
    /** They take as much of the driver's heap as the largest job does. */
    private static final long MOST_OUTPUTS = Limits.MAX_TASKS_IN_ALL_STRIPES;

    /** How much is kept, and for how long. */
    public record Settings(long bytesPerMachine, Duration age) {
        public static final Settings DEFAULT = new Settings(100L << 30, Duration.ofHours(36));
    }

    /**
     * Outputs belong to the root that was prepared, or else to the manifest of the job that left them.
     *
     * @param inputInvalid whether that job failed because of its input
     */
    record Key(ByteString layout, String root, ByteString manifest, boolean inputInvalid) {
        Key(ByteString layout, String root, ByteString manifest) {
            this(layout, root, manifest, false);
        }

        boolean isPrepared() {
            return !root.isEmpty();
        }
    }

    /**
     * @param attempts one for each of the stripes
     * @param records what the same attempt has set aside, unless the map has been in doubt since
     * @param setAsideBytes of all that its job has set aside, which stays as long as any of its records is kept
     */
    record Output(
            List<Integer> stripes,
            List<KeptAttempt> attempts,
            RoundState.Place place,
            long bytes,
            Optional<SetAsideRecords> records,
            long setAsideBytes) {
        Output(List<Integer> stripes, List<KeptAttempt> attempts, RoundState.Place place, long bytes) {
            this(stripes, attempts, place, bytes, Optional.empty(), 0);
        }

        /** @param found all that the new holder has */
        Output at(MachineInfo holder, Set<OutputId> found) {
            return new Output(
                    stripes,
                    attempts,
                    new RoundState.Place(place.id(), place.task(), holder),
                    bytes,
                    records.filter(old -> old.ranges().stream().allMatch(range -> found.contains(range.id())))
                            .map(old -> old.inheritedBy(holder)),
                    0);
        }

        Output withoutRecords() {
            return new Output(stripes, attempts, place, bytes);
        }

        /** Whether it is the same under every limit on rejected lines. */
        boolean ignoresLimit() {
            return attempts.get(0).withoutCounters().getIgnoresLimit();
        }
    }

    private record Group(KeptOutputs.Builder summary, KeptGroup outputs) {}

    private final Settings settings;
    private final ExecutorRegistry executors;

    /** Those that were added to last come last. */
    private final Map<Key, Group> groups = new LinkedHashMap<>();

    /** By serial, the bytes of the closed jobs whose set-aside records are still on the disks. */
    private final NavigableMap<Integer, Long> setAsideBytes = new TreeMap<>();

    private final ReturningMachines returning = new ReturningMachines();
    private Set<String> quarantined = Set.of();
    private long nowEpochMillis;
    private boolean changed;

    /** Since the list was last taken. */
    private boolean listChanged;

    /** Those that a list on the disk may name, even if their outputs have been dropped since. */
    private final Set<ByteString> listedLayouts = new HashSet<>();

    private boolean voided;

    /** As of the last change that was taken. */
    private Set<MachineInfo> holders = Set.of();

    MapOutputCache(Settings settings, ExecutorRegistry executors) {
        this.settings = settings;
        this.executors = executors;
    }

    /** Covers every field of a specification, also one that is added later, but for those that {@link #digestsOfMaps} stands for. */
    static ByteString layoutOf(Specification specification) {
        return Digests.sha256(withoutDataset(specification)
                .setStripes(Math.max(1, specification.getStripes()))
                .clearSplitsPerMap()
                .clearMapBytes()
                .build()
                .toByteString());
    }

    static Specification withoutLimit(Specification specification) {
        return specification.toBuilder()
                .clearParameters()
                .addAllParameters(Iterables.filter(
                        specification.getParametersList(),
                        each -> !each.getName().equals(RejectLimit.PARAMETER)))
                .build();
    }

    static Specification.Builder withoutDataset(Specification specification) {
        return specification.toBuilder()
                .clearDataset()
                .clearManifestDigest()
                .clearMaps()
                .clearFolderSalt();
    }

    /** A line may cross into any later split, and the first bytes give the format, so the whole file counts. */
    static List<ByteString> digestsOfMaps(JobHandle job, Manifest manifest) {
        return job.splitsByMap(manifest).parallelStream()
                .map(splits -> digestOfMap(splits, manifest))
                .toList();
    }

    static ByteString digestOfMap(List<Manifests.Split> splits, ManifestOrBuilder manifest) {
        Hasher hasher = new Hasher("quorate kept map");
        for (Manifests.Split split : splits) {
            ManifestFile file = manifest.getFiles(split.file());
            hasher.add(file.getPath()).add(file.getLengthBytes()).add(file.getDigest());
            hasher.add(split.offsetBytes()).add(split.lengthBytes());
        }
        return hasher.finish();
    }

    long limitBytes() {
        return LongMath.saturatedMultiply(
                settings.bytesPerMachine(), Math.max(1, executors.names().size()));
    }

    /** How much more may be kept under this key, if all others give way. */
    long roomBytes(Key key) {
        return limitBytes()
                - groups(key::equals)
                        .mapToLong(group -> group.outputs().bytesAt(executors::isAlive))
                        .sum();
    }

    boolean hasAny(Predicate<Key> usable) {
        return groups(usable).anyMatch(group -> group.outputs().size() > 0);
    }

    /** An output of the map that has all of these stripes. */
    Optional<Output> find(Predicate<Key> usable, ByteString map, List<Integer> stripes) {
        return find(usable, map, output -> output.stripes().containsAll(stripes));
    }

    Optional<Output> find(Predicate<Key> usable, ByteString map, Predicate<Output> fits) {
        // No streams: a large job asks a million times while its machines wait.
        for (Map.Entry<Key, Group> group : groups.entrySet()) {
            if (usable.test(group.getKey())) {
                for (Output output : group.getValue().outputs().get(map)) {
                    if (fits.test(output) && isAtHand(output)) {
                        return Optional.of(output);
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** Those of the scan that made the map's output for this stripe, even if that is away. */
    Optional<List<Integer>> stripesBeside(Predicate<Key> usable, ByteString map, int stripe) {
        return groups(usable)
                .flatMap(group -> group.outputs().get(map).stream())
                .map(Output::stripes)
                .filter(stripes -> stripes.contains(stripe))
                .findFirst();
    }

    Optional<SetAsideRecords> recordsOf(Output output) {
        return output.records().filter(records -> setAsideBytes.containsKey(records.job()));
    }

    /** Their serials. */
    Set<Integer> jobsWithRecords() {
        return Set.copyOf(setAsideBytes.keySet());
    }

    /** Records go with their outputs. They get the room that outputs leave, and the oldest give way. */
    private void trimRecords() {
        setAsideBytes
                .keySet()
                .retainAll(groups(any -> true)
                        .flatMap(group -> group.outputs().setAsideBytes().keySet().stream())
                        .collect(Collectors.toSet()));
        long roomBytes = Math.max(0, limitBytes() - allBytes());
        while (setAsideBytes.values().stream().mapToLong(Long::longValue).sum() > roomBytes) {
            setAsideBytes.pollFirstEntry();
        }
    }

    /** Takes the added outputs over. Earlier ones of the key's maps that are no longer among the current ones are dropped. */
    void keep(Key key, KeptOutputs description, KeptGroup added, Predicate<ByteString> isCurrent) {
        added.replaceAt(holder -> !isSound(holder), output -> Optional.empty());
        added.setAsideBytes().forEach((job, bytes) -> setAsideBytes.merge(job, bytes, Math::max));
        Group earlier = groups.remove(key);
        if (earlier != null) {
            earlier.outputs().retain(isCurrent);
            added.forEach(earlier.outputs()::add);
        }
        groups.put(
                key,
                new Group(
                        description.toBuilder()
                                .setSinceEpochMillis(
                                        earlier == null
                                                ? nowEpochMillis
                                                : earlier.summary().getSinceEpochMillis()),
                        earlier == null ? added : earlier.outputs()));
        listChanged |= key.isPrepared();
        long forOutputsBytes = limitBytes() - bytesForRecords(key);
        // The latest may pass the limit in bytes by the maps that were running when it was reached.
        while (groups.size() > Limits.MAX_KEPT_LAYOUTS
                || groups(any -> true)
                                .mapToLong(group -> group.outputs().countAt(any -> true))
                                .sum()
                        > MOST_OUTPUTS
                || (groups.size() > 1 && allBytes() > forOutputsBytes)) {
            groups.remove(groups.keySet().iterator().next());
        }
        changed = true;
    }

    /** A prepared job is yet to run, so its records outrank earlier nights' outputs, if that makes them fit. */
    private long bytesForRecords(Key key) {
        long bytes = groups(key::equals)
                .flatMap(group -> group.outputs().setAsideBytes().keySet().stream())
                .mapToLong(job -> setAsideBytes.getOrDefault(job, 0L))
                .sum();
        return (key.root().isEmpty() || bytes > roomBytes(key)) ? 0 : bytes;
    }

    /** The map's result is in doubt for these stripes, so no job gets a kept output of it again, or any of its records. */
    void drop(ByteString layout, ByteString map, List<Integer> stripes) {
        voided |= listedLayouts.contains(layout);
        groups(key -> key.layout().equals(layout))
                .forEach(group -> changed |= group.outputs()
                        .replace(
                                map,
                                output -> Optional.of(output.withoutRecords())
                                        .filter(any -> Collections.disjoint(output.stripes(), stripes))));
    }

    void quarantine(List<String> machines) {
        quarantined = Set.copyOf(machines);
        voided |= !machines.isEmpty() && !listedLayouts.isEmpty();
        dropAt(any -> true, holder -> quarantined.contains(holder.name()));
    }

    void executorsChanged() {
        dropAt(key -> !key.isPrepared(), holder -> !executors.isAlive(holder));
        changed |= groups(Key::isPrepared).findAny().isPresent();
        if (returning.areAwaited()) {
            returning.arrived(executors.names());
        }
    }

    /** An executor that is about to join has found these on its disks. */
    public void found(MachineInfo executor, Set<OutputId> ids) {
        groups(Key::isPrepared).forEach(group -> {
            group.outputs()
                    .replaceAt(
                            holder -> holder.name().equals(executor.name()),
                            output -> Optional.of(
                                    ids.contains(output.place().id()) ? inherit(output, executor, ids) : output));
            changed = true;
        });
    }

    private Output inherit(Output output, MachineInfo executor, Set<OutputId> ids) {
        Output found = output.at(executor, ids);
        // Those that an executor of this engine has inherited before are counted already.
        boolean isCounted = !output.place().holder().executor().isEmpty()
                && recordsOf(output)
                        .filter(old -> old.job() == SetAsideRange.INHERITED)
                        .isPresent();
        found.records()
                .ifPresent(records ->
                        setAsideBytes.merge(SetAsideRange.INHERITED, isCounted ? 0 : records.bytes(), Long::sum));
        return found;
    }

    ReturningMachines returning() {
        return returning;
    }

    /** Takes over an earlier engine's list, before anything else is kept. */
    public void restore(KeptList list) {
        for (KeptList.Group saved : list.groups) {
            Group group = new Group(saved.summary().toBuilder(), new KeptGroup());
            saved.outputs().forEach(entry -> group.outputs().add(entry.getKey(), entry.getValue()));
            group.outputs().holders().forEach(holder -> returning.expect(holder.name()));
            groups.put(saved.key(), group);
            listedLayouts.add(saved.key().layout());
        }
    }

    /** Whether an output has come into doubt since this was last asked. No earlier list may outlast what is said next. */
    public boolean takeVoid() {
        boolean was = voided;
        if (was) {
            voided = false;
            listChanged = true;
            listedLayouts.clear();
        }
        return was;
    }

    /** Empty unless there is a reason to write it.  An output that was dropped for room or age may stay in it, since it is not in doubt. */
    public Optional<KeptList> takeList() {
        if (!listChanged) {
            return Optional.empty();
        }
        listChanged = false;
        groups.keySet().stream().filter(Key::isPrepared).forEach(key -> listedLayouts.add(key.layout()));
        return Optional.of(new KeptList(groups.entrySet().stream()
                .filter(group -> group.getKey().isPrepared())
                .map(group -> new KeptList.Group(
                        group.getKey(),
                        group.getValue().summary().build(),
                        entriesOf(group.getValue().outputs())))
                .toList()));
    }

    private boolean isAtHand(Output output) {
        return executors.isAlive(output.place().holder());
    }

    private static List<Map.Entry<ByteString, Output>> entriesOf(KeptGroup group) {
        List<Map.Entry<ByteString, Output>> entries = new ArrayList<>();
        group.forEach((map, output) -> entries.add(Map.entry(map, output)));
        return entries;
    }

    Stream<OutputId> preparedIds() {
        return outputs(Key::isPrepared).map(output -> output.place().id());
    }

    private boolean isSound(MachineInfo holder) {
        return !quarantined.contains(holder.name()) && executors.isAlive(holder);
    }

    void freeDisk(String machine) {
        listChanged |= dropAt(any -> true, holder -> holder.name().equals(machine));
    }

    /** Returns whether there were any. */
    @CanIgnoreReturnValue
    private boolean dropAt(Predicate<Key> among, Predicate<MachineInfo> unwanted) {
        boolean dropped = false;
        for (Group group : groups(among).toList()) {
            dropped |= group.outputs().replaceAt(unwanted, output -> Optional.empty());
        }
        changed |= dropped;
        return dropped;
    }

    /** Drops what has been kept for too long. */
    public void setTime(long epochMillis) {
        nowEpochMillis = epochMillis;
        changed |= groups.values()
                .removeIf(group -> epochMillis - group.summary().getSinceEpochMillis()
                        > settings.age().toMillis());
    }

    /** Whether anything has been kept, dropped or released since this was last asked. */
    boolean takeChange() {
        boolean was = changed;
        changed = false;
        if (was) {
            holders = groups(any -> true)
                    .flatMap(group -> group.outputs().holders().stream())
                    .filter(executors::isAlive)
                    .collect(Collectors.toSet());
            trimRecords();
        }
        return was;
    }

    boolean hasOutputsAt(MachineInfo holder) {
        return holders.contains(holder);
    }

    Stream<RoundState.Place> places() {
        return outputs(any -> true).map(Output::place);
    }

    Kept describe() {
        Kept.Builder kept = Kept.newBuilder().setLimitBytes(limitBytes());
        groups.forEach((key, group) -> kept.addLayouts(
                0,
                group.summary()
                        .setOutputs(group.outputs().countAt(executors::isAlive))
                        .setBytes(group.outputs().bytesAt(executors::isAlive))));
        return kept.build();
    }

    private Stream<Group> groups(Predicate<Key> which) {
        return groups.entrySet().stream()
                .filter(group -> which.test(group.getKey()))
                .map(Map.Entry::getValue);
    }

    private Stream<Output> outputs(Predicate<Key> which) {
        return groups(which).flatMap(group -> group.outputs().outputs());
    }

    private long allBytes() {
        return groups(any -> true)
                .mapToLong(group -> group.outputs().bytesAt(any -> true))
                .sum();
    }
}
