package io.quorate.faults.engine;

import io.quorate.engine.TaskHook;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.FaultFolder.Order;
import io.quorate.faults.control.Node;
import io.quorate.faults.control.Spelling;
import io.quorate.faults.control.TaskPlace;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;

/** One attempt on a machine that obeys the lab's orders. */
final class FaultyTask implements TaskHook.Session {
    private static final double TRICKLE_SPEED = 0.01;

    // How soon a task that dawdles notices that it was healed.
    private static final long NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Node node;
    private final TaskPlace place;
    private final long startNanos = System.nanoTime();
    private boolean partWasOffered;
    private boolean leaking;

    FaultyTask(Node node, TaskPlace place) {
        this.node = node;
        this.place = place;
        waitIfDelayed();
    }

    private void waitIfDelayed() {
        try {
            for (Order<Fault.Delay> order : node.orders(Fault.Delay.class)) {
                List<Long> millis = order.fault().millisByRound();
                if (place.round() < millis.size()) {
                    Thread.sleep(millis.get(place.round()));
                }
            }
        } catch (InterruptedException cancelled) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public boolean wants(Point point) {
        leaking = point == Point.SEGMENT
                && node.lie(Fault.Trick.LEAK).isPresent()
                && node.folder().loot().claim(place.job());
        return leaking || isHit(stageOf(point));
    }

    @Override
    public void change(Point point, byte[] bytes, int[] positions) {
        if (leaking) {
            node.folder().loot().leave(place.job(), Arrays.copyOf(bytes, positions.length));
        } else {
            flip(stageOf(point), bytes, positions.length, choice -> positions[choice]);
        }
    }

    @Override
    public void partBytes(byte[] bytes, int offset, int length) {
        if (length > 0 && !partWasOffered) {
            partWasOffered = true;
            if (isHit(Fault.Stage.OUTPUT)) {
                flip(Fault.Stage.OUTPUT, bytes, length, choice -> offset + choice);
            }
        }
    }

    @Override
    public void beforeSpill() throws IOException {
        node.failIfFull(Fault.Disk.SCRATCH);
    }

    /** Holds the task's core until the task has taken as long as it would on the slower machine. */
    @Override
    public void close() {
        long workNanos = System.nanoTime() - startNanos;
        try {
            while (true) {
                long leftNanos = (long) (workNanos / speed()) - (System.nanoTime() - startNanos);
                if (leftNanos <= 0) {
                    return;
                }
                TimeUnit.NANOSECONDS.sleep(Math.min(leftNanos, NAP_NANOS));
            }
        } catch (InterruptedException cancelled) {
            Thread.currentThread().interrupt();
        }
    }

    private double speed() {
        double speed = 1;
        for (Order<Fault.Slow> order : node.orders(Fault.Slow.class)) {
            node.logOnce(order, "slow", "stretched the tasks of job " + place.job());
            speed = order.fault().speed();
        }
        Optional<Order<Fault.Lie>> trickle = node.lie(Fault.Trick.TRICKLE);
        trickle.ifPresent(order -> node.logOnce(order, "lie-trickle", "stretched the tasks of job " + place.job()));
        return trickle.isPresent() ? TRICKLE_SPEED : speed;
    }

    private boolean isHit(Fault.Stage stage) {
        for (Order<Fault.Corrupt> order : node.orders(Fault.Corrupt.class)) {
            Fault.Corrupt corrupt = order.fault();
            if (corrupt.at() == stage
                    && corrupt.tasks().matches(place, System.currentTimeMillis())
                    && ThreadLocalRandom.current().nextDouble() < corrupt.rate()
                    && (corrupt.count() == Long.MAX_VALUE || node.folder().takeTicket(order, corrupt.count()))) {
                return true;
            }
        }
        return false;
    }

    private void flip(Fault.Stage stage, byte[] bytes, int positions, IntUnaryOperator positionOf) {
        Flip flip = Flip.of(node.ordinal(), place.hashCode(), positions);
        int position = positionOf.applyAsInt(flip.choice());
        bytes[position] = (byte) (bytes[position] ^ flip.mask());
        String bits = Integer.bitCount(flip.mask()) == 1 ? "a bit" : "some bits of a byte";
        node.log("corrupt-" + Spelling.of(stage), "flipped " + bits + " in " + nounFor(stage) + " of " + place);
    }

    private static Fault.Stage stageOf(Point point) {
        return switch (point) {
            case MAP_OUTPUT -> Fault.Stage.MAP;
            case SPILL -> Fault.Stage.SPILL;
            case SEGMENT -> Fault.Stage.SHUFFLE;
            case REDUCE_OUTPUT -> Fault.Stage.REDUCE;
        };
    }

    private static String nounFor(Fault.Stage stage) {
        return switch (stage) {
            case MAP, REDUCE -> "the output";
            case SPILL -> "a spill";
            case SHUFFLE -> "a stored segment";
            case OUTPUT -> "the stored part";
        };
    }
}
