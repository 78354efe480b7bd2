package io.quorate.engine.plan;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.plan.MapOutputCache.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Map outputs, listed under the digests of their splits. It keeps accounts for each holder, so that no total takes a pass over
 * the outputs, and a machine that comes or goes costs only as much as it holds.
 */
final class KeptGroup {
    private static final class Account {
        final Set<ByteString> maps = new HashSet<>();

        /** An output counts once for each of its stripes. */
        long outputs;

        long bytes;
    }

    private static final class Records {
        int outputs;
        long bytes;
    }

    private final Map<ByteString, List<Output>> byMap = new HashMap<>();
    private final Map<MachineInfo, Account> byHolder = new HashMap<>();
    private final Map<Integer, Records> recordsByJob = new HashMap<>();

    List<Output> get(ByteString map) {
        return byMap.getOrDefault(map, List.of());
    }

    /** It replaces those of the map's outputs that have no further stripe. */
    void add(ByteString map, Output output) {
        List<Output> outputs = new ArrayList<>(get(map));
        outputs.removeIf(old -> output.stripes().containsAll(old.stripes()));
        outputs.add(output);
        set(map, outputs);
    }

    /** Each of the map's outputs becomes another, or none. Returns whether that changed any. */
    @CanIgnoreReturnValue
    boolean replace(ByteString map, Function<Output, Optional<Output>> replacement) {
        List<Output> before = get(map);
        List<Output> after = new ArrayList<>();
        before.forEach(output -> replacement.apply(output).ifPresent(after::add));
        if (after.equals(before)) {
            return false;
        }
        set(map, after);
        return true;
    }

    /** The same for all outputs of some holders. */
    @CanIgnoreReturnValue
    boolean replaceAt(Predicate<MachineInfo> holders, Function<Output, Optional<Output>> replacement) {
        boolean changed = false;
        for (MachineInfo holder : byHolder.keySet().stream().filter(holders).toList()) {
            for (ByteString map : List.copyOf(byHolder.get(holder).maps)) {
                changed |= replace(
                        map,
                        output -> output.place().holder().equals(holder)
                                ? replacement.apply(output)
                                : Optional.of(output));
            }
        }
        return changed;
    }

    void retain(Predicate<ByteString> maps) {
        byMap.keySet().stream().filter(maps.negate()).toList().forEach(map -> set(map, List.of()));
    }

    private void set(ByteString map, List<Output> outputs) {
        List<Output> before = get(map);
        before.forEach(output -> byHolder.get(output.place().holder()).maps.remove(map));
        for (Output output : outputs) {
            count(output, 1);
            byHolder.get(output.place().holder()).maps.add(map);
        }
        before.forEach(output -> count(output, -1));
        if (outputs.isEmpty()) {
            byMap.remove(map);
        } else {
            byMap.put(map, List.copyOf(outputs));
        }
    }

    private void count(Output output, int sign) {
        Account account = byHolder.computeIfAbsent(output.place().holder(), any -> new Account());
        account.outputs += (long) sign * output.stripes().size();
        account.bytes += sign * output.bytes();
        if (account.outputs == 0) {
            byHolder.remove(output.place().holder());
        }
        output.records().map(SetAsideRecords::job).ifPresent(job -> {
            Records records = recordsByJob.computeIfAbsent(job, any -> new Records());
            records.outputs += sign;
            records.bytes = Math.max(records.bytes, output.setAsideBytes());
            if (records.outputs == 0) {
                recordsByJob.remove(job);
            }
        });
    }

    /** How many maps have an output. */
    int size() {
        return byMap.size();
    }

    Set<MachineInfo> holders() {
        return byHolder.keySet();
    }

    long countAt(Predicate<MachineInfo> holders) {
        return accountsOf(holders).mapToLong(account -> account.outputs).sum();
    }

    long bytesAt(Predicate<MachineInfo> holders) {
        return accountsOf(holders).mapToLong(account -> account.bytes).sum();
    }

    private Stream<Account> accountsOf(Predicate<MachineInfo> holders) {
        return byHolder.keySet().stream().filter(holders).map(byHolder::get);
    }

    /** By the serial of each job that has set records aside with these outputs, the bytes of all its records. */
    Map<Integer, Long> setAsideBytes() {
        Map<Integer, Long> bytes = new HashMap<>();
        recordsByJob.forEach((job, records) -> bytes.put(job, records.bytes));
        return bytes;
    }

    void forEach(BiConsumer<ByteString, Output> action) {
        byMap.forEach((map, outputs) -> outputs.forEach(output -> action.accept(map, output)));
    }

    Stream<Output> outputs() {
        return byMap.values().stream().flatMap(List::stream);
    }
}
