package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The machine on which each reduce of some stripes is to run, so that it can copy the partition early. Partitions are dealt to the
 * cores in turn, through all of the stripes, and then rearranged so that a machine has one range in each. Immutable.
 */
final class Homes {
    /** @param partitions in each stripe */
    record Shape(int partitions, List<Integer> stripes) {}

    final Shape shape;

    /** A machine for each core. */
    final List<MachineInfo> seats;

    private final MachineInfo[] byPartition;
    private final Map<MachineInfo, int[]> ranges = new HashMap<>();

    Homes(Shape shape, List<MachineInfo> seats) {
        this.shape = shape;
        this.seats = seats;
        int stripes = shape.stripes().size();
        byPartition = new MachineInfo[stripes * shape.partitions()];
        for (int stripe = 0; stripe < stripes; stripe++) {
            int next = stripe * shape.partitions();
            Map<MachineInfo, Integer> counts = new LinkedHashMap<>();
            for (int dealt = next; dealt < (stripe + 1) * shape.partitions(); dealt++) {
                counts.merge(seats.get(dealt % seats.size()), 1, Integer::sum);
            }
            for (Map.Entry<MachineInfo, Integer> count : counts.entrySet()) {
                int[] own = ranges.computeIfAbsent(count.getKey(), any -> new int[2 * stripes]);
                own[2 * stripe] = next + (shape.stripes().get(stripe) - stripe) * shape.partitions();
                own[2 * stripe + 1] = own[2 * stripe] + count.getValue();
                Arrays.fill(byPartition, next, next + count.getValue(), count.getKey());
                next += count.getValue();
            }
        }
    }

    /** @param partition numbered through all of the job's stripes */
    Optional<MachineInfo> of(int partition) {
        int stripe = shape.stripes().indexOf(partition / shape.partitions());
        return stripe < 0
                ? Optional.empty()
                : Optional.of(byPartition[stripe * shape.partitions() + partition % shape.partitions()]);
    }

    BitSet partitionsOf(MachineInfo machine) {
        BitSet partitions = new BitSet();
        int[] own = ranges.getOrDefault(machine, new int[0]);
        for (int range = 0; range < own.length; range += 2) {
            partitions.set(own[range], own[range + 1]);
        }
        return partitions;
    }
}
