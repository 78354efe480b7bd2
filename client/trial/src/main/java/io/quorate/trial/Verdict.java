package io.quorate.trial;

import java.io.Serializable;
import java.util.SortedMap;

/** What a {@link Trial} found. */
public sealed interface Verdict extends Serializable {
    /** For people; it may have several lines. */
    String describe();

    /** Every run gave the same. That is evidence, not proof: the rest of the input may reach other code. */
    record Repeats(int runs, int tasks, long sampleBytes, SortedMap<String, Long> counters) implements Verdict {
        @Override
        public String describe() {
            return runs + " runs of " + tasks + " tasks on " + sampleBytes + " bytes gave the same records";
        }
    }

    /**
     * A later run gave something else than the first.
     *
     * @param first the first record that differs, as the first run had it
     * @param second what the later run had in its place
     */
    record Differs(Variation variation, String task, String first, String second) implements Verdict {
        @Override
        public String describe() {
            return task + " gave another result when " + variation.change + "\n  first: " + first + "\n  then:  "
                    + second + "\nLook for " + variation.suspects + ".";
        }
    }

    /** The first run did not get to its end. */
    record Fails(String task, String detail) implements Verdict {
        @Override
        public String describe() {
            return task + " failed: " + detail;
        }
    }
}
