package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Job;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No job changes another's result or causes its failure, on one real engine. */
class IsolationTest {
    private static Rig rig;

    private final List<TestJob> opened = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        rig = new Rig(folder, List.of("-Xmx512m"), "cores=2").start();
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
    }

    @AfterEach
    void childJvmsEndWithTheirJobs() throws Exception {
        opened.forEach(TestJob::close);
        Rig.eventually(() -> rig.process().children().findAny().isEmpty());
        // A machine deletes a job's folder as it lets go of the job's memory.
        Rig.eventually(() -> rig.files("code.jar").isEmpty());
    }

    private TestJob open(String id, Class<? extends Job> code, String... files) throws IOException {
        TestJob job = new TestJob(
                rig, id, 1, List.of(files), Specification.newBuilder().setClassName(code.getName()));
        opened.add(job);
        return job;
    }

    private TestJob run(String id, Class<? extends Job> code, String... files) throws IOException {
        TestJob job = open(id, code, files);
        // One after another, so that each finds what the one before has left.
        for (int task : job.all()) {
            assertThat(job.run(task, false).getResult().getFailure())
                    .as(job.latest.get(task).getDetail())
                    .isEqualTo(FailureKind.FAILURE_KIND_NONE);
        }
        return job;
    }

    @Test
    void aStreamingJobOfTheFirstReleaseRunsWithoutItsOwnTracer() throws Exception {
        Specification.Builder old =
                Specification.newBuilder().setClassName(Neighbours.TracesIfItHasNames.class.getName());
        old.addParametersBuilder().setName("quorate.unshipped.names").setValue("AAAA");
        TestJob job = new TestJob(rig, "old", 1, List.of("line"), old);
        opened.add(job);

        Attempt map = job.run(0, false);

        assertThat(map.hasResult()).as(map.toString()).isTrue();
        assertThat(map.getResult().getFailure()).as(map.getDetail()).isEqualTo(FailureKind.FAILURE_KIND_NONE);
    }

    @Test
    void aJobThatSetsTheDefaultsChangesNeitherALaterJobNorItsOwnLaterTasks() throws Exception {
        assertThat(run("sets", Neighbours.SetsDefaults.class, "a", "b", "c").result())
                .isEqualTo("UTC Asia/Tokyo yes\t1\n");
        assertThat(run("later", Neighbours.ReadsDefaults.class, "a").result()).isEqualTo("UTC en_US\t1\n");
    }

    @Test
    void aJobThatSetsTheDefaultsAndRestoresThemChangesNoJobBesideIt() throws Exception {
        Path flag = rig.folder.resolve("faults/defaults-are-set");
        TestJob meddler = open("restores", Neighbours.SetsDefaults.class, flag.toString());
        meddler.ask(meddler.all(), false);
        Rig.eventually(() -> Files.exists(flag));

        String beside = run("beside", Neighbours.ReadsDefaults.class, "a").result();
        Files.delete(flag);
        meddler.await(meddler.all());

        assertThat(beside).isEqualTo("UTC en_US\t1\n");
        assertThat(meddler.result()).isEqualTo("UTC Asia/Tokyo yes\t1\n");
    }

    @Test
    void aJobFindsNoPropertyOrFileOfAnotherAndMayUseItsStandardStreams() throws Exception {
        for (String id : List.of("first-traces", "second-traces")) {
            assertThat(run(id, Neighbours.LeavesTraces.class, "a").result())
                    .isEqualTo("null -1 false false false\t1\n");
        }
    }

    @Test
    void aJobFindsNothingThatAnEarlierOneKeptOfItsInput() throws Exception {
        for (String day : List.of("monday", "tuesday")) {
            assertThat(run(day, Neighbours.Remembers.class, day).result()).isEqualTo("[" + day + "]\t1\n");
        }
        assertThat(rig.process().children()).isEmpty();
    }

    @Test
    void aNeighbourThatFillsTheHeapFailsNoJobThroughItsClassInitialiser() throws Exception {
        TestJob neighbour = run("fills", Neighbours.FillsTheHeap.class, "a");
        assertThat(rig.process().children()).isEmpty();

        assertThat(run("crowded", Neighbours.NeedsTable.class, "a", "b").result())
                .isEqualTo("a\t1\nb\t1\n");
        assertThat(rig.process().children())
                .as("the initialiser did run out of memory")
                .isNotEmpty();
        neighbour.close();
        assertThat(run("next-id", Neighbours.NeedsTable.class, "c").result()).isEqualTo("c\t1\n");
    }

    @Test
    void aNeighbourThatFillsTheHeapChangesNoJobThatCatchesErrors() throws Exception {
        run("fills-too", Neighbours.FillsTheHeap.class, "a");

        assertThat(run("catches", Neighbours.CatchesErrors.class, "a").result()).isEqualTo("a\t1\n");
    }

    @Test
    void aNeighbourThatFillsTheHeapChangesNoJobThatTurnsTheErrorIntoAnException() throws Exception {
        run("fills-again", Neighbours.FillsTheHeap.class, "a");

        assertThat(run("hides", Neighbours.HidesErrors.class, "a", "b").result())
                .isEqualTo("a\t1\nb\t1\n");
    }

    /** A neighbour can fill the heap while the kernel initialises a class, such as a decoder's. */
    @Test
    void aClassOfTheKernelThatFailedToInitialiseStopsNoJob() throws Exception {
        TestJob job = open("broken-class", Neighbours.ReadsDefaults.class, "a");
        job.arm(0, "BROKEN_CLASS");

        assertThat(job.run(0, false).hasResult()).isTrue();
        assertThat(rig.process().children()).as("the fault has struck").isNotEmpty();
        job.run(job.all());
        assertThat(job.result()).isEqualTo("UTC en_US\t1\n");
    }

    @Test
    void aTaskFindsNoFileOfAnEarlierTaskInItsChild() throws Exception {
        assertThat(run("appends", Neighbours.AppendsToFiles.class, "work", "work", "temp", "temp")
                        .result())
                .isEqualTo("temp\t1\nwork\t1\n");
    }

    @Test
    void aProcessThatATaskLeavesBehindEndsWithItsJob() throws Exception {
        String mark = rig.folder.resolve("left-behind").toString();
        TestJob job = run("leaves", Neighbours.LeavesAProcess.class, mark);
        try {
            assertThat(job.result()).isEqualTo("started\t1\n");
            job.close();
            Rig.eventually(() -> Rig.processesNamed(mark).isEmpty());
        } finally {
            Rig.processesNamed(mark).forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void aChildOpensThePackagesThatTheEngineHasOpened() throws Exception {
        assertThat(run("reflects", Neighbours.Reflects.class, "a").result()).isEqualTo("a true\t1\n");
    }

    @Test
    void aFailureThatAFreshJvmDoesNotRepeatIsNeverReported() throws Exception {
        assertThat(run("stale", Neighbours.FailsOnItsSecondLine.class, "a", "b", "c")
                        .result())
                .isEqualTo("a\t1\nb\t1\nc\t1\n");
    }

    @Test
    void aJobThatFailsOnEveryTaskStartsOneJvmForEachCoreAtMost() throws Exception {
        TestJob job = open(
                "hopeless",
                Neighbours.AlwaysFails.class,
                Collections.nCopies(100, "a").toArray(String[]::new));
        job.run(job.round(0));

        assertThat(job.attempts())
                .allMatch(attempt -> attempt.getResult().getFailure() == FailureKind.FAILURE_KIND_EXCEPTION);
        assertThat(job.attempts().stream()
                        .map(attempt -> attempt.getDetail().replaceFirst("(?s).*in process ([-\\d]+),.*", "$1"))
                        .distinct())
                .hasSizeLessThanOrEqualTo(2)
                .noneMatch(process -> process.startsWith(rig.process().pid() + "-"));
    }

    /** This engine has 1 GiB for children, and each of these holds over 250 MiB when idle, and may use 490 when busy. */
    @Test
    void theIdleChildrenOfManyOpenJobsDoNotPileUp() throws Exception {
        for (int job = 0; job < 5; job++) {
            open("large-" + job, Neighbours.CatchesErrors.class, "a").run(0, false);
        }

        assertThat(rig.process().children()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void aJobCannotFillTheLogAndMayQuoteTheErrorOfAFullDisk() throws Exception {
        Path log = rig.folder.resolve("engine.log");
        long before = Files.size(log);
        TestJob job = open("chatters", Neighbours.Chatters.class, "a", "b", "Disk quota exceeded");

        assertThat(job.run(0, false).hasResult()).isTrue();
        assertThat(job.run(1, false).hasResult()).isTrue();
        assertThat(job.run(2, false).hasResult()).isTrue();

        assertThat(Files.size(log) - before).isBetween(4L << 20, 5L << 20);
        assertThat(Files.readString(log)).containsOnlyOnce("Job chatters has printed 4 MiB");
    }
}
