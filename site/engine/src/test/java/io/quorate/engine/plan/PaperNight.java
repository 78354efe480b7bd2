package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.TaskBatch;
import io.quorate.exchange.CopyPlan;
import io.quorate.exchange.Share;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Specification;
import java.io.Serializable;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.SerializationUtils;

/**
 * What ten times the target's night costs the real planner of one site, which has 1,000 machines and one of them in quarantine.
 * The site runs its three stripes to their end, and then takes a fourth over. The heap and the time include {@link PaperSite}'s.
 */
final class PaperNight {
    private static final int SAMPLED_MESSAGES = 20;
    private static final int CORES = 16;

    /** By round, as in the simulation of the coordinators. They decide only how many heartbeats and ticks there are. */
    private static final List<Integer> TASK_MILLIS = List.of(13_500, 90_000, 250, 30);

    private static final int SET_ASIDE_MAP_MILLIS = 930;

    private final PaperSite site;

    // What each machine has asked for already.
    private final Map<MachineInfo, Integer> plans = new HashMap<>();
    private final SetMultimap<Long, MachineInfo> readers = HashMultimap.create();
    private int seenRuns;

    private long answeringNanos;
    private long answeredBytes;
    private int reducesAway;
    private final Random random = new Random(1);
    private long readingNanos;

    /** Of this thread, which the planner has not used. */
    private long serialisingNanos;

    private long longestStepNanos;

    /** A machine has as much input as at the target, or 2.5 times as much at a thousand. */
    private PaperNight(int machines) {
        int reduces = machines * CORES / 6 + 1;
        site = new PaperSite(
                machines,
                CORES,
                Specification.newBuilder()
                        .setMaps(machines * (machines < 1_000 ? 360 : 900))
                        .setSplitBytes(667_000_000)
                        .setStripes(6)
                        .addAllPartitions(List.of(reduces, reduces / 16 + 1, 1)));
        site.whenIdle = this::tick;
        site.wire = this::carry;
    }

    /** The second argument is the number of machines. */
    public static void main(String[] arguments) {
        PaperNight night = new PaperNight(arguments.length > 1 ? Integer.parseInt(arguments[1]) : 1_000);
        night.site.planner.quarantine(List.of("m7"));
        System.out.println(
                "| The planner, after | Simulated s | Tasks | Runs | Reduces away from home | Its thread, s | Writing answers, s | Reading messages, s | Lists, MB"
                        + " | Longest step, s | Live heap, MB |");
        System.out.println("|---".repeat(11) + "|");
        night.run("its own stripes", 0, 1, 2);
        night.run("a takeover", 3);
    }

    private void run(String title, int... wanted) {
        Stripes stripes = site.job.job().stripes();
        int tasks = stripes.layout().tasks();
        int expected = site.reported.size() + wanted.length * tasks;
        List<Integer> all = IntStream.of(wanted)
                .flatMap(stripe -> IntStream.range(0, tasks).map(task -> stripes.jobTask(stripe, task)))
                .boxed()
                .toList();
        timeStep(() -> site.ask(all));
        for (boolean hasMaps = true; !site.running.isEmpty(); site.finishNext()) {
            if (hasMaps && site.running.element().batch().round() > 0) {
                hasMaps = false;
                print("the maps of " + title);
            }
            PaperSite.Run next = site.running.element();
            int taskMillis = next.readsSetAside()
                    ? SET_ASIDE_MAP_MILLIS
                    : TASK_MILLIS.get(next.batch().round());
            for (;
                    site.nowMillis < next.taskBeganMillis + taskMillis;
                    site.nowMillis += DriverStatus.HEARTBEAT_MILLIS) {
                tick();
            }
        }
        checkState(site.reported.size() == expected, "%s of %s tasks were answered", site.reported.size(), expected);
        print(title);
    }

    private void tick() {
        for (MachineInfo machine : site.machines) {
            Heartbeat beat = new Heartbeat(machine, true, false, List.of());
            Heartbeat.Reply reply = site.planner.heartbeat(beat);
            site.wire.accept(beat, reply);
            int plan = reply.copyPlan();
            if (plan > plans.getOrDefault(machine, 0)) {
                plans.put(machine, plan);
                answer(() -> site.planner.feeds().planOf(machine.executor()));
                // Half of the input fits into its memory.
                site.planner
                        .feeds()
                        .copied(
                                machine.executor(),
                                Maps.toMap(
                                        Lists.transform(
                                                site.planner
                                                        .feeds()
                                                        .planOf(machine.executor())
                                                        .feeds(),
                                                CopyPlan.Feed::id),
                                        feed -> site.job.job().specification().getMaps() / 2));
            }
        }
        timeStep(() -> {
            site.planner.tick();
            site.step();
        });
        // An executor asks for all of its idle cores at once.
        for (MachineInfo machine : site.machines) {
            for (int before = -1; before != site.runs.size() && site.hasFreeCore(machine); ) {
                before = site.runs.size();
                site.offer(machine);
            }
        }
        for (; seenRuns < site.runs.size(); seenRuns++) {
            started(site.runs.get(seenRuns));
        }
    }

    private void started(Assignment run) {
        TaskBatch batch = run.taskBatch();
        Optional<OutputSnapshot> snapshot =
                site.planner.snapshot(run.snapshot()).filter(any -> batch.round() > 0);
        if (snapshot.isPresent() && !readers.containsKey(run.snapshot())) {
            snapshot.get().shares().values().forEach(share -> answer(() -> share));
        }
        if (snapshot.isPresent() && readers.put(run.snapshot(), run.machine())) {
            answer(() -> new LinkedHashMap<>(Maps.transformValues(snapshot.get().shares(), Share::fingerprint)));
        }
        int partition = batch.job().layout().indexOf(batch.tasks().get(0));
        if (batch.round() == 1
                && site.planner.feeds().planOf(run.machine().executor()).feeds().stream()
                        .noneMatch(feed -> feed.partitions().get(partition))) {
            reducesAway++;
        }
    }

    /** One message in so many is really serialised, and stands for the others. */
    private void carry(Serializable question, Serializable answer) {
        if (random.nextInt(SAMPLED_MESSAGES) == 0) {
            long startNanos = threadNanos();
            byte[] bytes = SerializationUtils.serialize(question);
            long sentNanos = threadNanos();
            SerializationUtils.deserialize(bytes);
            long readNanos = threadNanos();
            SerializationUtils.serialize(answer);
            long endNanos = threadNanos();
            readingNanos += SAMPLED_MESSAGES * (readNanos - sentNanos);
            answeringNanos += SAMPLED_MESSAGES * (endNanos - readNanos);
            serialisingNanos += endNanos - startNanos;
        }
    }

    /** Spark serialises an answer on the one thread that takes the executors' messages. */
    private void answer(Supplier<Serializable> message) {
        long startNanos = threadNanos();
        answeredBytes += SerializationUtils.serialize(message.get()).length;
        long nanos = threadNanos() - startNanos;
        answeringNanos += nanos;
        serialisingNanos += nanos;
    }

    private void timeStep(Runnable step) {
        long startNanos = threadNanos();
        step.run();
        longestStepNanos = Math.max(longestStepNanos, threadNanos() - startNanos);
    }

    private void print(String title) {
        System.gc();
        System.out.printf(
                Locale.ROOT,
                "| %s | %,d | %,d | %,d | %,d | %.1f | %.1f | %.1f | %,d | %.2f | %,d |%n",
                title,
                site.nowMillis / 1_000,
                site.reported.size(),
                site.runs.size(),
                reducesAway,
                (threadNanos() - serialisingNanos) / 1e9,
                answeringNanos / 1e9,
                readingNanos / 1e9,
                answeredBytes / 1_000_000,
                longestStepNanos / 1e9,
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
