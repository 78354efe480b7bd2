package io.quorate.protocol.simulation;

import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The fake clock. It jumps from one thing that happens to the next, and breaks ties by who asked first. */
final class Timeline {
    private record Entry(long atMillis, long sequence, Runnable action) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return atMillis != other.atMillis
                    ? Long.compare(atMillis, other.atMillis)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Entry> entries = new PriorityQueue<>();
    private long nowMillis;
    private long scheduled;
    private Consumer<String> trace;

    long nowMillis() {
        return nowMillis;
    }

    /** How many things were ever scheduled. Two runs that differ at all soon differ in this. */
    long scheduled() {
        return scheduled;
    }

    void after(long delayMillis, Runnable action) {
        entries.add(new Entry(nowMillis + delayMillis, scheduled++, action));
    }

    void runFor(long millis) {
        long endMillis = nowMillis + millis;
        while (!entries.isEmpty() && entries.peek().atMillis() <= endMillis) {
            runNext();
        }
        nowMillis = endMillis;
    }

    /** Whether the condition came to hold within the limit. It is tried whenever the clock is about to move. */
    boolean runUntil(BooleanSupplier condition, long limitMillis) {
        long endMillis = nowMillis + limitMillis;
        while (!condition.getAsBoolean()) {
            if (entries.isEmpty() || entries.peek().atMillis() > endMillis) {
                return false;
            }
            runFor(entries.peek().atMillis() - nowMillis);
        }
        return true;
    }

    void traceTo(Consumer<String> lines) {
        trace = lines;
    }

    /** The text must have no effect on the run, or a traced run would not be a replay. */
    void note(String who, Supplier<String> text) {
        if (trace != null) {
            trace.accept(String.format(Locale.ROOT, "%8.3f %-6s %s", nowMillis / 1000.0, who, text.get()));
        }
    }

    private void runNext() {
        Entry next = entries.poll();
        nowMillis = next.atMillis();
        next.action().run();
    }
}
