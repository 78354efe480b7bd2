package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the clients of one seed ask for, and when. */
final class Workload {
    private static final FakeDataset SPARE = FakeDataset.of("spare", "one", 1);
    private static final FakeDataset RIVAL_SPARE = FakeDataset.of("spare", "other", 2);

    /** A few one-way delays, so that the sites see two requests in different orders. */
    private static final int RACE_MILLIS = 4 * Network.ONE_WAY_MILLIS;

    private final World world;
    private final Dice dice;
    private final int withinMillis;
    private final FakeDataset dataset;
    private final List<String> holders;
    private final List<FakeJob> jobs = new ArrayList<>();
    private final List<FakeDataset> others = new ArrayList<>(List.of(SPARE, RIVAL_SPARE));

    /** Adopts the dataset. Every other request is made within the given time of {@link #start}. */
    Workload(World world, int withinMillis) {
        this.world = world;
        this.withinMillis = withinMillis;
        dice = world.dice();
        Federation federation = world.federation();
        int files = world.drawsWideJobs ? dice.between(25, 100) : dice.anyScale(1, 20);
        dataset = FakeDataset.of("night", "payments", files).enlarged(world.sizeFactor);
        holders = dice.chance(0.85)
                ? federation.sites()
                : dice.shuffled(federation.sites()).subList(0, federation.correctMajority());
        inputs().forEach(input -> world.client().adopt(input, holders));
        world.oracle().traffic().someInputIsMissing = holders.size() < federation.size();
    }

    void start() {
        if (dice.chance(0.1)) {
            raceForADatasetName();
        }
        int count = world.drawsPriorities ? 4 : world.hasLittleMemory ? 3 : dice.anyScale(1, 3);
        for (int index = 1; index <= count; index++) {
            plan("job-" + index);
        }
    }

    FakeDataset dataset() {
        return dataset;
    }

    /** What each job reads. */
    List<FakeDataset> inputs() {
        return Stream.concat(Stream.of(dataset), world.moreInputs.stream()).toList();
    }

    /** With one input it takes no throw of the dice. */
    FakeDataset anyInput() {
        return world.moreInputs.isEmpty() ? dataset : dice.pick(inputs());
    }

    /** With both rivals for the second name, whichever of them was bound. */
    List<FakeDataset> datasets() {
        return Stream.concat(inputs().stream(), others.stream()).toList();
    }

    List<String> holders() {
        return holders;
    }

    /** With those that lose the race for their ID. */
    List<FakeJob> jobs() {
        return jobs;
    }

    /** One client prunes a dataset while another offers each site a job on it, once, and does not wait for the answer. */
    void raceAJobWithAnExpiry() {
        FakeDataset old = FakeDataset.of("old", "old", 1);
        FakeJob racer = new FakeJob("racer", "racer", old, List.of(1));
        others.add(old);
        world.client().adopt(old, world.federation().sites());
        world.define(racer);
        int atMillis = dice.below(withinMillis);
        world.timeline()
                .after(atMillis + dice.below(RACE_MILLIS), () -> world.client().prune(old, "at " + atMillis));
        for (Node node : world.nodes()) {
            world.timeline().after(atMillis + dice.below(RACE_MILLIS), () -> {
                if (node.isReachable()) {
                    node.upload(racer.specification().getCodeDigest());
                    node.offer(world.client().binding(racer).build());
                }
            });
        }
    }

    private void raceForADatasetName() {
        int atMillis = dice.below(withinMillis);
        world.timeline().after(atMillis, () -> world.client().adopt(SPARE, holders));
        world.timeline().after(atMillis, () -> world.client().adopt(RIVAL_SPARE, holders));
        if (dice.chance(0.5)) {
            world.timeline()
                    .after(
                            dice.between(atMillis, withinMillis),
                            () -> world.client().remove(SPARE));
        }
    }

    private void plan(String id) {
        int atMillis = dice.anyScale(1, withinMillis);
        submit(draw(id, "first"), atMillis);
        if (dice.chance(0.3)) {
            submit(draw(id, "rival"), dice.chance(0.6) ? atMillis : dice.between(atMillis, withinMillis));
        }
        if (dice.chance(0.15)) {
            boolean viaOneSite = dice.chance(0.5);
            world.timeline()
                    .after(
                            dice.between(atMillis, withinMillis),
                            () -> world.client().cancel(id, viaOneSite));
        }
    }

    private void submit(FakeJob job, int atMillis) {
        jobs.add(world.hasLittleMemory ? job.submittedAt(withinMillis - atMillis) : job);
        boolean viaOneSite = dice.chance(0.4);
        world.timeline().note("client", () -> "will submit " + job + " in " + atMillis + " ms");
        world.timeline().after(atMillis, () -> world.client().submit(job, viaOneSite));
    }

    private FakeJob draw(String id, String code) {
        Federation federation = world.federation();
        List<Integer> partitions = new ArrayList<>();
        for (int rounds = dice.anyScale(1, 3); rounds > 0; rounds--) {
            partitions.add(dice.between(1, world.drawsWideJobs && rounds > 1 ? 10 : 3));
        }
        int stripes = world.drawsStripes ? dice.pick(List.of(0, 2, 3, 4, 6, 6, 7)) : 0;
        stripes = world.hasLittleMemory ? 6 : stripes;
        Specification.Builder extras = Specification.newBuilder().setStripes(stripes);
        if (world.drawsWideJobs && dice.chance(0.5)) {
            extras.setFolderSalt(Digests.sha256(ByteString.copyFromUtf8(id)));
        }
        FakeJob job = new FakeJob(id, id + "-" + code, inputs(), partitions, dataset.splitBytes(), extras.build())
                .taking(dice.anyScale(10, Math.min(4_000, withinMillis / 2)))
                .writing(
                        dice.chance(0.5) ? 1_000 : dice.anyScale(1_000_000, 1_000_000_000),
                        dice.anyScale(1, 300_000) - 1);
        int task = dice.below(job.stripes().tasks());
        // A third of the jobs. It takes no throw of the dice, which would change all that follows in every seed.
        if (job.taskMillis() % 3 == 0) {
            job.countingIn(each -> each == task || each % 2 == job.taskMillis() % 4);
        }
        if (dice.chance(0.12)) {
            // A hang takes 2f+1 sites to prove, which only all the sites as holders leave when f are dark.
            boolean hangs = holders.size() == federation.size() && dice.chance(0.5);
            job.failingAt(task, hangs ? FailureKind.FAILURE_KIND_HANG : FailureKind.FAILURE_KIND_EXCEPTION);
        } else if (federation.faults() > 0 && dice.chance(0.04)) {
            job.nondeterministicAt(task);
        } else if (federation.faults() > 0 && dice.chance(0.05)) {
            job.waveringAt(task);
        } else if (world.drawsWideJobs && dice.chance(0.1)) {
            job.failingAt(task, FailureKind.FAILURE_KIND_INVALID_INPUT);
        }
        if (dice.chance(0.3)) {
            job.preferring(dice.some(federation.sites()));
        }
        if (dice.chance(0.1)) {
            job.withReplicas(dice.between(federation.witnesses(), federation.size()));
        }
        if (dice.chance(0.1)) {
            job.withDeadline(dice.anyScale(100, 60_000));
        }
        if (stripes > 0 && dice.chance(0.5)) {
            job.sharedBy(
                    dice.chance(0.6)
                            ? federation.witnesses()
                            : dice.between(federation.witnesses(), federation.size()));
        }
        if (world.drawsPriorities) {
            job.withPriority(dice.pick(List.of(Priority.values())));
        }
        return job;
    }
}
