package io.quorate.trial;

import io.quorate.api.Plan;
import io.quorate.kernel.Split;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Tasks that part the lines and keys which the first run had together, and join those that it had apart. */
final class Regrouping {
    private static final int PIECES_PER_SPLIT = 16;

    private Regrouping() {}

    /** Two maps, which take turns with the pieces of all splits, the last piece first. */
    static List<List<Split>> maps(List<Split> splits) {
        List<List<Split>> maps = List.of(new ArrayList<>(), new ArrayList<>());
        for (Split split : splits) {
            long step = split.lengthBytes() / PIECES_PER_SPLIT + 1;
            for (int piece = 0; piece == 0 || piece * step < split.lengthBytes(); piece++) {
                long start = piece * step;
                maps.get(piece % 2)
                        .add(new Split(
                                split.file(),
                                split.offsetBytes() + start,
                                Math.min(step, split.lengthBytes() - start)));
            }
        }
        maps.forEach(Collections::reverse);
        return maps.stream().filter(map -> !map.isEmpty()).toList();
    }

    /** One more in each round that allows it, but for the last, whose partitions are the parts. */
    static List<Integer> partitions(Plan plan, int requested) {
        List<Integer> usual = plan.partitions(requested);
        List<Integer> sizes = new ArrayList<>(plan.partitions(requested + 1));
        if (plan.rounds().get(plan.rounds().size() - 1).fanIn() == 0) {
            sizes.set(sizes.size() - 1, usual.get(usual.size() - 1));
        }
        return sizes;
    }
}
