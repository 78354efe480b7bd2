package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Report;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.Attempt;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlannerPropertiesTest {
    private static final String JOB = "job";

    /**
     * The coordinator's one rule is to redo a task whose digest or consumed input differs from the agreed
     * one. After any history of faults, that takes one pass a round; and a task that claims the agreed input
     * has another digest only if it was spoiled itself.
     */
    @Property(tries = 500)
    void aCoordinatorThatRedoesWhatDiffersIsDoneInOnePassARound(@ForAll long seed) {
        check(seed, "a1", "a2", "a3");
    }

    @Property(tries = 500)
    void soItIsWhereLateTasksGetBackups(@ForAll long seed) {
        check(
                seed,
                IntStream.range(0, 2 * Runners.MACHINES_PER_BACKUP)
                        .mapToObj(index -> "a" + index)
                        .toArray(String[]::new));
    }

    private static void check(long seed, String... machines) {
        Random random = new Random(seed);
        FakeSite site = new FakeSite();
        site.millisPerTask = 1L + random.nextInt(300);
        List.of(machines).forEach(name -> site.join(name, 1 + random.nextInt(2)));
        TaskLayout layout = site.open(JOB, 1 + random.nextInt(12), 1 + random.nextInt(5), 1 + random.nextInt(3));
        site.ask(JOB, false, IntStream.range(0, layout.tasks()).toArray());
        for (int step = 0; step < 200; step++) {
            disturb(site, layout, random, machines);
        }

        site.stopSpoiling();
        site.tick(1, machines);
        site.finishAll();
        assertThat(latest(site).keySet()).as("answered tasks").hasSize(layout.tasks());
        for (int round = 0; round <= layout.lastRound(); round++) {
            ByteString agreedInput = round == 0 ? ByteString.EMPTY : agreedLineage(layout, round - 1);
            site.run(
                    JOB, IntStream.range(layout.first(round), layout.end(round)).toArray());
            for (int task = layout.first(round); task < layout.end(round); task++) {
                Attempt attempt = latest(site).get(task);
                assertThat(attempt.getConsumed()).isEqualTo(agreedInput);
                if (!attempt.getResult().getDigest().equals(agreed(task))) {
                    assertThat(attempt.getDetail())
                            .as("why task %s is wrong on the agreed input", task)
                            .isEqualTo(FakeSite.SPOILED);
                    site.rerun(JOB, task);
                }
                assertThat(latest(site).get(task).getResult().getDigest()).isEqualTo(agreed(task));
            }
        }
    }

    private static void disturb(FakeSite site, TaskLayout layout, Random random, String[] machines) {
        String machine = machines[random.nextInt(machines.length)];
        switch (random.nextInt(20)) {
            case 0, 1 -> site.spoilNext(random.nextInt(layout.tasks()), random.nextInt(5));
            case 2, 3, 4, 5 -> site.ask(JOB, random.nextBoolean(), random.nextInt(layout.tasks()));
            case 6 -> {
                site.kill(machine);
                site.join(machine, 1 + random.nextInt(2));
            }
            case 7 -> site.tick(random.nextInt(2 * Fleet.SILENT_AFTER_TICKS), machine);
            case 8 -> site.tick(1, machines);
            default -> {
                if (!site.flying.isEmpty()) {
                    endSomehow(site, site.flying.get(random.nextInt(site.flying.size())), random);
                }
            }
        }
    }

    private static void endSomehow(FakeSite site, Assignment assignment, Random random) {
        int fate = random.nextInt(10);
        if (fate == 0) {
            site.end(assignment, new Report.Skipped());
        } else if (fate == 1 && assignment.work() instanceof Bundle bundle && bundle.round() > 0) {
            site.complain(assignment);
        } else if (fate == 2 && assignment.work() instanceof Bundle bundle) {
            site.planner.overran(
                    assignment.id(),
                    bundle.tasks().get(random.nextInt(bundle.tasks().size())));
            site.step();
        } else if (fate < 6 && assignment.work() instanceof Audit audit) {
            site.end(assignment, new Report.Audited(audit.source().tasks(), true, ""));
        } else {
            site.finish(assignment);
        }
    }

    private static ByteString agreed(int task) {
        return FakeSite.digestOf(task, new BitSet());
    }

    private static ByteString agreedLineage(TaskLayout layout, int round) {
        return Digests.lineage(IntStream.range(layout.first(round), layout.end(round))
                .mapToObj(PlannerPropertiesTest::agreed)
                .toList());
    }

    private static Map<Integer, Attempt> latest(FakeSite site) {
        Map<Integer, Attempt> latest = new HashMap<>();
        site.attempts().forEach(attempt -> latest.put(attempt.getTask(), attempt));
        return latest;
    }
}
