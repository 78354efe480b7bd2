package io.quorate.engine.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideOrders;
import io.quorate.engine.model.TaskBatch;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.RunTime;
import io.quorate.protocol.wire.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineClockTest {
    private static final long SECOND = 1_000_000_000;
    private static final MachineInfo MACHINE = new MachineInfo("1", "a1", "host", 1);

    private static final class Scripted implements ThreadTimes {
        long wall = System.nanoTime();
        long running;
        int systemCalls;

        @Override
        public long wallNanos() {
            return wall;
        }

        @Override
        public long runningNanos() {
            systemCalls++;
            return running;
        }

        @Override
        public long queuedNanos() {
            return 0;
        }

        void compute(long nanos) {
            wall += nanos;
            running += nanos;
        }
    }

    private final Scripted thread = new Scripted();
    private long pullWait;
    private final MachineClock clock =
            new MachineClock(() -> new MachineClock.ExchangeWaits(pullWait, 0), () -> thread);

    private RunClock start(int round) {
        JobHandle job = new JobHandle(1, "night", Specification.getDefaultInstance(), "root");
        return clock.start(
                new TaskBatch(job, round, List.of(0), List.of(0), List.of(), false, false, SetAsideOrders.NONE));
    }

    private List<RunTime> take() {
        return clock.takeIfDue(MACHINE).orElseThrow().getRunsList();
    }

    @Test
    void onlyTimeOffTheProcessorInsideACallIsAWaitForIt() {
        try (RunClock run = start(0)) {
            thread.compute(SECOND);
            run.calls(RunClock.Call.STORE);
            thread.compute(2 * SECOND);
            thread.wall += 4 * SECOND;
            run.calls(RunClock.Call.DRIVER);
            thread.wall += 8 * SECOND;
            run.returned();
            thread.wall += 16 * SECOND;
        }

        assertThat(take().get(0))
                .extracting(
                        RunTime::getBusyNanos, RunTime::getRunningNanos, RunTime::getDiskNanos, RunTime::getDriverNanos)
                .containsExactly(31 * SECOND, 3 * SECOND, 4 * SECOND, 8 * SECOND);
    }

    @Test
    void aWaitThatGoesOnIsReadAsItGrowsAndCountsOnce() {
        RunClock run = start(0);
        run.calls(RunClock.Call.STORE);
        thread.wall += 3 * SECOND;
        assertThat(take().get(0))
                .extracting(RunTime::getDiskNanos, RunTime::getGoesOn, RunTime::getBeganMillis)
                .containsExactly(3 * SECOND, true, -3_000L);

        thread.wall += 2 * SECOND;
        run.close();
        thread.wall += SECOND;
        run.returned();

        assertThat(take().get(0))
                .extracting(RunTime::getDiskNanos, RunTime::getGoesOn, RunTime::getUntilMillis)
                .containsExactly(2 * SECOND, false, -1_000L);
        assertThat(clock.takeIfDue(MACHINE)).isEmpty();
    }

    @Test
    void quickTasksAndCallsCostNeitherASystemCallNorAMessage() {
        RunClock run = start(0);
        int before = thread.systemCalls;
        for (int task = 0; task < 90_000; task++) {
            run.calls(RunClock.Call.STORE);
            thread.compute(1_000);
            run.returned();
            run.read(10);
            run.taskEnded(false);
            assertThat(clock.attachTo("report", MACHINE)).isEqualTo("report");
        }
        assertThat(thread.systemCalls).isEqualTo(before);

        run.close();
        assertThat(take().get(0))
                .extracting(RunTime::getTasks, RunTime::getBytes)
                .containsExactly(90_000L, 900_000L);
    }

    @Test
    void theExchangesWaitsForPullsGoToTheReduces() {
        RunClock map = start(0);
        RunClock reduce = start(1);
        thread.wall += 5 * SECOND;
        pullWait = 3 * SECOND;
        map.close();
        reduce.close();

        assertThat(take()).extracting(RunTime::getSendingNanos).containsExactly(0L, 3 * SECOND);
    }

    @Test
    void theDriverPassesTheLastReadingOnAtOnce() {
        List<EngineEvent> sent = new ArrayList<>();
        TimeRelay relay = new TimeRelay(() -> 12, sent::add);
        start(0).close();

        assertThat(relay.unwrap(clock.attachTo("report", MACHINE))).isEqualTo("report");

        assertThat(sent).singleElement().satisfies(event -> {
            assertThat(event.getMachineTimes().getCores()).isEqualTo(12);
            assertThat(event.getMachineTimes().getMachines(0).getMachine()).isEqualTo("a1");
        });
    }

    @Test
    void aRealThreadThatSleepsDoesNotRun() {
        ThreadTimes own = ThreadTimes.ofThisThread();
        long[] before = {own.wallNanos(), own.runningNanos()};

        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));

        long ran = own.runningNanos() - before[1];
        assertThat(ran).isPositive().isLessThan(own.wallNanos() - before[0] - SECOND / 10);
    }
}
