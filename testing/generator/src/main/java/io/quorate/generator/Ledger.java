package io.quorate.generator;

import java.util.Arrays;
import java.util.List;

/** All the slots of one bank, set after set. Its files hold them in a shuffled order. */
final class Ledger {
    private final NettingSet[] sets;
    private final long[] firstSlots;
    private final long slots;
    private final long shuffleKey;

    Ledger(int bank, List<NettingSet> allSets, long seed) {
        sets = allSets.stream()
                .filter(set -> set.bankA() == bank || set.bankB() == bank)
                .toArray(NettingSet[]::new);
        firstSlots = new long[sets.length];
        long total = 0;
        for (int index = 0; index < sets.length; index++) {
            firstSlots[index] = total;
            total += sets[index].slots();
        }
        slots = total;
        shuffleKey = Mixing.mix(seed + bank);
    }

    /** A slot, numbered within its set. */
    record Slot(NettingSet set, long number) {}

    long slots() {
        return slots;
    }

    /** The slot at this position of the bank's files, laid end to end. */
    Slot at(long position) {
        long slot = Mixing.shuffle(position, slots, shuffleKey);
        int found = Arrays.binarySearch(firstSlots, slot);
        int index = found >= 0 ? found : -found - 2;
        return new Slot(sets[index], slot - firstSlots[index]);
    }
}
