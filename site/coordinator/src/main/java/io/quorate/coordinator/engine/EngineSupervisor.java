package io.quorate.coordinator.engine;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.protocol.core.SteadyClock;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EngineCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one engine running and connected, on a thread of its own, and tells the core when it is not. */
public final class EngineSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(EngineSupervisor.class);
    private static final long TICK_MILLIS = 100;
    private static final long PING_MILLIS = 500;

    // For an engine that dies before it attaches. One that got that far is restarted at once.
    private static final long FIRST_BACK_OFF_MILLIS = 500;
    private static final long LONGEST_BACK_OFF_MILLIS = 10_000;

    // Enough for Spark to release its executors and delete its shuffle files.
    private static final Duration STOP_GRACE = Duration.ofSeconds(5);

    private final EngineSettings settings;
    private final Function<Event, CompletableFuture<Void>> core;
    private final Counter exits;
    private final SteadyClock clock = new SteadyClock(CoreLoop.nowMillis());
    private final CountDownLatch stopping = new CountDownLatch(1);
    private final Thread thread = new Thread(this::supervise, "engine-supervisor");
    private volatile Optional<EngineConnection> connection = Optional.empty();
    private long backOffMillis;

    /** @param core takes an event, and says when it is ready for the next */
    public EngineSupervisor(
            EngineSettings settings, Function<Event, CompletableFuture<Void>> core, MeterRegistry metrics) {
        this.settings = settings;
        this.core = core;
        exits = Counter.builder("quorate.engine.exits")
                .description("Engines that ended, and were replaced")
                .register(metrics);
        Gauge.builder("quorate.engine.attached", this, each -> each.attached().isPresent() ? 1 : 0)
                .description("1 if the engine is connected")
                .register(metrics);
    }

    /** Ends the engine that a killed coordinator has left in this folder, if there is one. */
    public static void stopOrphanIn(Path folder) throws InterruptedException {
        Optional<EngineProcess> orphan = EngineProcess.runningIn(folder);
        if (orphan.isPresent()) {
            orphan.get().stop(STOP_GRACE);
        }
    }

    public void start() {
        thread.setDaemon(true);
        thread.start();
    }

    /** Never blocks. False, and the command is dropped, while the engine is detached. */
    public boolean send(EngineCommand command) {
        Optional<EngineConnection> attached = attached();
        attached.ifPresent(open -> open.send(command));
        return attached.isPresent();
    }

    /** Stops the engine too. */
    public void stop() throws InterruptedException {
        stopping.countDown();
        thread.join();
    }

    private Optional<EngineConnection> attached() {
        return connection.filter(EngineConnection::isAttached);
    }

    private void supervise() {
        try {
            while (!stopsWithin(backOffMillis)) {
                backOffMillis = Math.min(Math.max(2 * backOffMillis, FIRST_BACK_OFF_MILLIS), LONGEST_BACK_OFF_MILLIS);
                runOneEngine().ifPresent(reason -> {
                    LOG.warn("{}; starting another in {} ms", reason, backOffMillis);
                    exits.increment();
                    var unused = core.apply(new Event.EngineDetached(reason));
                });
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts the supervisor", e);
        }
    }

    /** Why it ended; empty if the site is stopping. */
    private Optional<String> runOneEngine() throws InterruptedException {
        EngineLog.of(settings).rotateIfFull();
        EngineProcess process;
        try {
            process = EngineProcess.adoptOrStart(settings);
        } catch (IOException e) {
            return Optional.of("the engine cannot be started: " + e);
        }
        Optional<String> reason = watch(process);
        connection.ifPresent(open -> open.close(reason.orElse("the site is stopping")));
        process.stop(reason.isEmpty() ? STOP_GRACE : Duration.ZERO);
        return reason;
    }

    private Optional<String> watch(EngineProcess process) throws InterruptedException {
        EngineWatch watch = new EngineWatch(nowMillis());
        long nextPingMillis = 0;
        Path control = settings.scratch().resolve("control");
        while (!stopsWithin(TICK_MILLIS)) {
            long now = nowMillis();
            if (connection.map(EngineConnection::isOver).orElse(true)) {
                connection = EngineConnection.open(control, process.pid(), core);
                connection.ifPresent(EngineConnection::start);
            }
            if (attached().isPresent() && now < nextPingMillis) {
                continue;
            }
            if (!process.isRunning()) {
                return Optional.of(process.describeExit());
            }
            // Without that file it could not be reached again.
            if (attached().isPresent() && !Files.exists(control)) {
                return Optional.of("the engine's temporary files were deleted, from " + settings.scratch());
            }
            Optional<Path> replaced = process.replacedFolder();
            if (replaced.isPresent()) {
                return Optional.of("the engine's folder " + replaced.get() + " was deleted, replaced or mounted over");
            }
            if (attached().filter(EngineConnection::wasHeard).isPresent()) {
                watch.heard(now);
                backOffMillis = 0;
            }
            EngineWatch.Verdict verdict = watch.judge(now, process.processorMillis());
            if (verdict == EngineWatch.Verdict.LOST) {
                return Optional.of("the engine has not answered for too long, and was killed");
            }
            if (verdict == EngineWatch.Verdict.UNRESPONSIVE) {
                attached().ifPresent(open -> open.close("the engine does not answer; it may be paused or hung"));
            }
            send(EngineCommand.newBuilder().setPing(now).build());
            nextPingMillis = now + PING_MILLIS;
            EngineLog.of(settings).rotateIfFull();
        }
        return Optional.empty();
    }

    private long nowMillis() {
        clock.advanceTo(CoreLoop.nowMillis());
        return clock.millis();
    }

    private boolean stopsWithin(long millis) throws InterruptedException {
        return stopping.await(millis, TimeUnit.MILLISECONDS);
    }
}
