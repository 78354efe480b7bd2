package io.quorate.engine.time;

import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.MachineTime;
import io.quorate.protocol.wire.MachineTimes;
import io.quorate.protocol.wire.RunTime;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** The driver's part: it dates the executors' readings by its own clock, and passes them on together. Thread-safe. */
public final class TimeRelay {
    private static final long SEND_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final IntSupplier cores;
    private final Consumer<EngineEvent> coordinator;
    private final MachineTimes.Builder unsent = MachineTimes.newBuilder();
    private final Set<String> busyExecutors = new HashSet<>();
    private long sentNanos = System.nanoTime();

    /** @param cores of the whole site */
    public TimeRelay(IntSupplier cores, Consumer<EngineEvent> coordinator) {
        this.cores = cores;
        this.coordinator = coordinator;
    }

    /** To be given every message. Returns it without its reading, which is null if it was nothing else. */
    public synchronized Object unwrap(Object message) {
        if (message instanceof Timed timed) {
            add(timed.reading());
        }
        // When the last machine has finished, a client is about to ask.
        if (unsent.getMachinesCount() > 0
                && (busyExecutors.isEmpty() || System.nanoTime() - sentNanos >= SEND_EVERY_NANOS)) {
            coordinator.accept(EngineEvent.newBuilder()
                    .setMachineTimes(unsent.setCores(cores.getAsInt()))
                    .build());
            unsent.clear();
            sentNanos = System.nanoTime();
        }
        return message instanceof Timed timed ? timed.message() : message;
    }

    public synchronized void executorRemoved(String executor) {
        busyExecutors.remove(executor);
    }

    private void add(byte[] bytes) {
        try {
            MachineTime.Builder reading = MachineTime.newBuilder().mergeFrom(bytes);
            unsent.addMachines(reading.setEpochMillis(System.currentTimeMillis()));
            if (reading.getRunsList().stream().anyMatch(RunTime::getGoesOn)) {
                busyExecutors.add(reading.getExecutor());
            } else {
                busyExecutors.remove(reading.getExecutor());
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("an executor's reading of its clocks is malformed", e);
        }
    }
}
