package io.quorate.engine.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.quorate.engine.model.MachineInfo;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The batches of one round that were asked for alike, and wait for a core. A core gets the first that is tied to its machine or has its home there, or else the
 * first whose input lies on its host, or else the first that {@link Locality} lets it read from afar.
 *
 * <p>A machine reads its next batch ahead, so that batch is <em>promised</em> to it for a while. Others take it only if they have nothing else.
 */
final class BatchQueue {
    /** Bounds what an idle machine's question costs the driver while batches are held back for other hosts. */
    private static final int MOST_LOOKED_AT = 64;

    private static final String ANY_HOST = "";

    /** A host that has the input of one of this holder's batches. */
    private record Opening(MachineInfo holder, String host) {}

    final RoundState round;
    final TaskRequest request;

    Laggards laggards = Laggards.NONE;

    /** Those that are not tied. */
    private final Set<QueuedBatch> free = new LinkedHashSet<>();

    private final SetMultimap<String, QueuedBatch> byHost = LinkedHashMultimap.create();
    private final SetMultimap<MachineInfo, QueuedBatch> tied = LinkedHashMultimap.create();

    /** Those of the free ones that a machine has been told to read ahead. */
    private final SetMultimap<MachineInfo, QueuedBatch> promised = LinkedHashMultimap.create();

    /** Those of the tied ones that are open. */
    private final ListMultimap<Opening, QueuedBatch> open =
            MultimapBuilder.hashKeys().linkedListValues().build();

    /** The reduces that have a home. They are not among the free ones. */
    private final ListMultimap<MachineInfo, QueuedBatch> atHome =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    BatchQueue(RoundState round, TaskRequest request) {
        this.round = round;
        this.request = request;
    }

    void add(QueuedBatch batch) {
        batch.tasks.forEach(task -> round.assign(task, batch));
        if (batch.holder.isPresent()) {
            tied.put(batch.holder.get(), batch);
            openingsOf(batch).forEach(opening -> open.put(opening, batch));
        } else if (batch.home.isPresent()) {
            atHome.put(batch.home.get().machine(), batch);
        } else {
            free.add(batch);
            batch.hosts.forEach(host -> byHost.put(host, batch));
        }
    }

    private static List<Opening> openingsOf(QueuedBatch batch) {
        return !batch.isOpen
                ? List.of()
                : Lists.transform(
                        batch.hosts.isEmpty() ? List.of(ANY_HOST) : batch.hosts,
                        host -> new Opening(batch.holder.orElseThrow(), host));
    }

    int size() {
        return free.size() + tied.size() + atHome.size();
    }

    /** Those that may run anywhere, and have no better place than any other. */
    boolean isPlaceless() {
        return tied.isEmpty() && byHost.isEmpty() && atHome.isEmpty();
    }

    /** The machines that batches are tied to. */
    Set<MachineInfo> holders() {
        return tied.keySet();
    }

    void countTiedMaps(Multiset<MachineInfo> counts) {
        tied.forEach((holder, batch) -> counts.add(holder, batch.tasks.size()));
    }

    List<QueuedBatch> closedAt(MachineInfo holder) {
        return tied.get(holder).stream().filter(batch -> !batch.isOpen).toList();
    }

    int countAt(String host) {
        return byHost.get(host).size();
    }

    /** How many have neither a holder nor a home. */
    int countFree() {
        return free.size();
    }

    boolean hasUntied() {
        return !free.isEmpty() || !atHome.isEmpty();
    }

    Optional<QueuedBatch> take(MachineInfo machine, Locality locality) {
        return take(() -> tied.get(machine).stream()
                .findFirst()
                .or(() -> atHome.get(machine).stream().findFirst())
                .or(() -> promised.get(machine).stream().findFirst())
                .or(() -> unpromised(byHost.get(machine.host()), locality).findFirst())
                .or(() -> byHost.get(machine.host()).stream().findFirst())
                .or(() -> firstFromAfar(unpromised(free, locality), locality))
                .or(() -> promised.isEmpty() ? Optional.empty() : firstFromAfar(free.stream(), locality)));
    }

    private static Stream<QueuedBatch> unpromised(Set<QueuedBatch> batches, Locality clock) {
        return batches.stream().filter(batch -> batch.promisedUntilTick <= clock.ticks());
    }

    private Optional<QueuedBatch> firstFromAfar(Stream<QueuedBatch> batches, Locality locality) {
        return batches.limit(MOST_LOOKED_AT)
                .filter(batch -> locality.mayRunAfar(batch, this::countAt))
                .findFirst();
    }

    /** Open batches are short, for those who read the input. Their holder, which has just taken the first, runs up to so many maps as one. */
    QueuedBatch withNextOpen(QueuedBatch first, int mostMaps) {
        if (!first.isOpen) {
            return first;
        }
        SortedSet<Integer> maps = new TreeSet<>(first.assignedTasks());
        for (QueuedBatch next : List.copyOf(tied.get(first.holder.orElseThrow()))) {
            if (!next.isOpen || maps.size() + next.tasks.size() > mostMaps) {
                break;
            }
            remove(next);
            maps.addAll(next.assignedTasks());
        }
        QueuedBatch joined = first.opened(List.copyOf(maps), List.of());
        maps.forEach(map -> round.assign(map, joined));
        return joined;
    }

    /** For a core that has nothing else to do: of the first of these holders that it can relieve, the batch that the holder would run last. */
    Optional<QueuedBatch> takeOpen(MachineInfo machine, List<MachineInfo> holders) {
        return take(() -> holders.stream()
                .flatMap(holder -> Stream.of(new Opening(holder, machine.host()), new Opening(holder, ANY_HOST)))
                .filter(open::containsKey)
                .findFirst()
                .map(opening -> Iterables.getLast(open.get(opening))));
    }

    /** Each as often as it has a reduce here. */
    Multiset<MachineInfo> homes() {
        return atHome.keys();
    }

    QueuedBatch lastAt(MachineInfo home) {
        return Iterables.getLast(atHome.get(home));
    }

    Optional<QueuedBatch> steal(Supplier<Optional<MachineInfo>> victim) {
        return take(() -> victim.get().map(this::lastAt));
    }

    private Optional<QueuedBatch> take(Supplier<Optional<QueuedBatch>> choice) {
        Optional<QueuedBatch> next;
        do {
            next = choice.get();
            next.ifPresent(this::remove);
        } while (next.filter(batch -> batch.assignedTasks().isEmpty()).isPresent());
        return next;
    }

    void remove(QueuedBatch batch) {
        free.remove(batch);
        batch.promisedTo.ifPresent(machine -> promised.remove(machine, batch));
        batch.home.ifPresent(home -> atHome.remove(home.machine(), batch));
        batch.hosts.forEach(host -> byHost.remove(host, batch));
        batch.holder.ifPresent(holder -> tied.remove(holder, batch));
        openingsOf(batch).forEach(opening -> open.remove(opening, batch));
    }

    /** Takes out the batches that are tied to these machines. */
    List<QueuedBatch> untie(Predicate<MachineInfo> unfit) {
        List<QueuedBatch> untied = tied.keySet().stream()
                .filter(unfit)
                .flatMap(holder -> tied.get(holder).stream())
                .toList();
        untied.forEach(this::remove);
        return untied;
    }

    List<QueuedBatch> all() {
        return Stream.of(free, tied.values(), atHome.values())
                .flatMap(Collection::stream)
                .toList();
    }

    /**
     * The maps that will run next on a core that has just got a batch, so that their input can be read ahead. On a machine of four
     * cores, three others will be free sooner, so it is the machine's fourth batch.
     *
     * @param patienceTicks after so long the machine is too slow to keep a batch from others
     */
    List<Integer> promiseNext(MachineInfo machine, boolean isOnlyMachine, Locality clock, long patienceTicks) {
        unpromised(byHost.isEmpty() && isOnlyMachine ? free : byHost.get(machine.host()), clock)
                .filter(batch -> !promised.containsEntry(machine, batch))
                .limit(machine.cores() - promised.get(machine).size())
                .forEach(batch -> {
                    batch.promisedTo.ifPresent(former -> promised.remove(former, batch));
                    batch.promisedTo = Optional.of(machine);
                    batch.promisedUntilTick = clock.ticks() + patienceTicks;
                    promised.put(machine, batch);
                });
        return promised.get(machine).stream()
                .skip(machine.cores() - 1L)
                .findFirst()
                .map(batch -> batch.tasks)
                .orElse(List.of());
    }
}
