package io.quorate.engine;

import static io.quorate.engine.Night.lines;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.scripted.JudgingJob;
import io.quorate.engine.scripted.Neighbours;
import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.model.SmallFiles;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.protocol.wire.KeptOutputs;
import io.quorate.protocol.wire.Machines;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.ShippedFile;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job reuses exactly those map outputs that it would have computed itself. Every job here checks its result. */
class KeptMapsEngineTest {
    private static Rig rig;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        rig = new Rig(folder, List.of("-Xmx512m"), "cores=2", "machine=a1", Rig.ON_DISK).start();
        rig.awaitMachines("a1");
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
    }

    /** Its maps are b: 0, 1 and 2, and d: 3. */
    private static Night night(String name) throws IOException {
        return new Night(rig, name).deliver("b", lines("b", 8_000)).deliver("d", lines("d", 100));
    }

    private static Night prepared(String name) throws IOException {
        Night night = night(name);
        assertThat(night.prepare().getNewMaps()).isEqualTo(4);
        return night;
    }

    /** They follow the short last split of b. */
    private static Night withSmallFiles(String name) throws IOException {
        Night night = new Night(rig, name).deliver("b", lines("b", 6_450)).deliver("d", lines("d", 4_000));
        for (int file = 0; file < SmallFiles.LEAST_FILES; file++) {
            night.deliver("c" + file, lines("c" + file, 2));
        }
        night.program.setMapBytes(SmallFiles.mapBytes(night.program.build()));
        return night;
    }

    @Test
    void manySmallFilesArePreparedInJoinedMapsWhichTheJobReuses() throws Exception {
        Night night = withSmallFiles("crumbs");
        Prepared prepared = night.prepare();
        assertThat(prepared.getMissingMaps()).isZero();
        assertThat(prepared.getNewMaps()).isBetween(5L, SmallFiles.LEAST_FILES / 3L);
        assertThat(prepared.getSurveyed().getManifestDigest())
                .isEqualTo(rig.survey(night.root).getManifestDigest());

        assertThat(night.run().end(false).reused()).hasSize((int) prepared.getNewMaps());
        assertThat(night.deliver("c77", lines("corrected", 2)).run().reused()).hasSize((int) prepared.getNewMaps() - 1);
    }

    @Test
    void eachFileOfAJoinedMapIsJudgedByItself() throws Exception {
        Night night = withSmallFiles("judged");
        List<String> invalid = List.of("c1000", "c1001", "c1002", "c1003", "c1004");
        for (String file : invalid) {
            night.deliver(file, "!\n");
        }
        night.deliver("c1005", "!\nvalid\n");
        night.program
                .setCodeDigest(rig.blob(TestJob.jar(JudgingJob.class.getName())))
                .setClassName(JudgingJob.class.getName());

        FileVerdicts verdicts = night.prepare().getVerdicts();

        assertThat(verdicts.getInvalidFiles())
                .as("%s", verdicts.getObjectionsList())
                .isEqualTo(invalid.size());
        assertThat(verdicts.getPathMarks())
                .isEqualTo(PathMarks.pack(invalid.stream().mapToLong(PathMarks::of)));
    }

    @Test
    void reusesWhatSeveralPreparationsMappedThoughLateFilesChangeTheMapsNumbers() throws Exception {
        Night night = prepared("evening")
                .deliver("c", lines("c", 50))
                .deliver("_done", lines("x", 4_000))
                .deliver("e", "");
        Prepared second = night.prepare();
        // On any other file system no digest is remembered, so every file is mapped again.
        long earlier = List.of("ext3", "ext4", "xfs")
                        .contains(Files.getFileStore(rig.folder).type())
                ? 4
                : 0;
        assertThat(List.of(second.getNewMaps(), second.getEarlierMaps(), second.getMissingMaps()))
                .containsExactly(8 - earlier, earlier, 0L);
        assertThat(second.getSurveyed().getManifestDigest())
                .isEqualTo(rig.survey(night.root).getManifestDigest());

        Night.Run job = night.deliver("a", lines("a", 50)).run();
        Night.Run audit = night.run(opening -> opening.setReusePrepared(false));

        assertThat(job.reused()).containsExactly(0, 1, 3, 4, 5, 6, 7, 8);
        assertThat(audit.reused()).isEmpty();
        assertThat(job.results()).isEqualTo(audit.results());
    }

    @Test
    void deletingAJobsOwnOutputsSparesTheKeptOnesThatItRead() throws Exception {
        Night night = prepared("spared").deliver("a", lines("a", 50));
        List<Path> before = rig.files(".cells");
        night.run().end(false);
        Rig.eventually(() -> before.containsAll(rig.files(".cells")));

        assertThat(night.run().reused()).hasSize(4);
    }

    @Test
    void mapsAFileAgainThatChangedInPlaceEvenIfOnlyALineThatCrossesIntoTheNextSplitDid() throws Exception {
        String before = "x\n" + lines("b", 8_000);
        Night night = new Night(rig, "changed").deliver("b", before).deliver("d", lines("d", 100));
        night.prepare();
        night.deliver("b", before.substring(0, 100 << 10) + "B" + before.substring((100 << 10) + 1));

        assertThat(night.run().reused()).containsExactly(3);
    }

    @Test
    void mapsFilesAgainThatWereRenamedOrSwapped() throws Exception {
        Night night = prepared("moved").deliver("e", lines("e", 100)).deliver("_f", lines("f", 100));
        night.prepare();
        Files.move(night.file("_f"), night.file("f"));
        Files.move(night.file("d"), night.file("swap"));
        Files.move(night.file("e"), night.file("d"));
        Files.move(night.file("swap"), night.file("e"));

        assertThat(night.run().reused()).containsExactly(0, 1, 2);
    }

    @Test
    void keepsNothingOfAFileWhoseSplitsSawDifferentBytesAtTheirBorder() throws Exception {
        String before = lines("b", 6_000);
        Night night = new Night(rig, "torn").deliver("b", before).deliver("d", lines("d", 100));
        Files.createFile(night.faultOfPreparation(1, "HOLD"));
        Files.createFile(night.faultOfPreparation(2, "HOLD"));
        night.startPreparing();
        // With two cores, the third map starts only when the first has ended.
        Rig.eventually(() -> Files.exists(night.faultOfPreparation(2, "HELD")));
        night.deliver("b", before.substring(0, 70_000) + "B" + before.substring(70_001));
        Files.delete(night.faultOfPreparation(1, "HOLD"));
        Files.delete(night.faultOfPreparation(2, "HOLD"));
        Prepared answer = rig.await(EngineEvent::hasPrepared).getPrepared();

        assertThat(night.run().reused()).containsExactly(2);
        assertThat(answer.getWhyMissing()).contains("changed while it was read");
    }

    /** Renaming a folder leaves its files' stamps alone, as renaming a file does on HDFS. */
    @Test
    void aCorrectionThatWasReadInPlaceOfAListedFileIsNotBoundOnceItIsTakenBack() throws Exception {
        Night night = new Night(rig, "undone");
        Files.createDirectory(night.file("first"));
        Files.createDirectory(night.file("second"));
        night.deliver("first/b", lines("b", 100)).deliver("second/b", lines("B", 100));
        Path corrected = Files.move(night.file("second"), night.file("../correction-aside"));
        Files.createFile(night.faultOfPreparation(0, "HOLD"));

        night.startPreparing();
        Rig.eventually(() -> Files.exists(night.faultOfPreparation(0, "HELD")));
        Path original = Files.move(night.file("first"), night.file("../original"));
        Files.move(corrected, night.file("first"));
        Files.delete(night.faultOfPreparation(0, "HOLD"));
        rig.await(EngineEvent::hasPrepared);
        Files.move(night.file("first"), corrected);
        Files.move(original, night.file("first"));

        assertThat(night.run().reused()).isEmpty();
    }

    @Test
    void mapsAFileAgainThatGrewWhileItWasRead() throws Exception {
        Night night = night("growing");
        Files.createFile(night.faultOfPreparation(2, "HOLD"));
        night.startPreparing();
        Rig.eventually(() -> Files.exists(night.faultOfPreparation(2, "HELD")));
        Files.writeString(night.file("b"), lines("more", 10), StandardOpenOption.APPEND);
        Files.delete(night.faultOfPreparation(2, "HOLD"));
        assertThat(rig.await(EngineEvent::hasPrepared)
                        .getPrepared()
                        .getSurveyed()
                        .getError())
                .isEmpty();

        assertThat(night.run().reused()).containsExactly(3);
    }

    @Test
    void reusesNothingForAnotherProgramOrLayout() throws Exception {
        Night night = night("other").striped(0, 1, 2);
        night.program.addAllStripeStarts(night.cut().getStripeStartsList());
        night.prepare();
        ByteString word = rig.blob(ByteString.copyFromUtf8("word"));
        ByteString longerJar =
                rig.blob(TestJob.jar(night.program.getClassName()).concat(ByteString.copyFrom(new byte[1])));
        List<Consumer<Specification.Builder>> changes = List.of(
                job -> job.setCodeDigest(longerJar),
                job -> job.addParameters(Parameter.newBuilder().setName("word")),
                // This job judges no files, so its maps can see the parameter.
                job -> job.addParameters(
                        0, Parameter.newBuilder().setName("max.rejected").setValue("5")),
                job -> job.addFiles(ShippedFile.newBuilder().setName("word").setDigest(word)),
                job -> job.setPartitions(0, 3),
                job -> job.setStripeStarts(0, ByteString.EMPTY),
                Specification.Builder::clearStripeStarts,
                job -> job.clearStripeStarts().clearStripes(),
                job -> job.setSplitBytes(200 << 10));

        for (Consumer<Specification.Builder> change : changes) {
            assertThat(night.run(opening -> change.accept(opening.getSpecificationBuilder()))
                            .end(false)
                            .reused())
                    .isEmpty();
        }
        assertThat(night.open(opening -> opening.getSpecificationBuilder().setClassName("Other"))
                        .ask(List.of(0), false)
                        .reused())
                .isEmpty();
        assertThat(night.run().reused()).hasSize(12);
    }

    @Test
    void keepsNoMapThatSeesItsNumberOrDatasetOrWhosePartitionsASampleCuts() throws Exception {
        for (String kind : List.of("numbered", "named", "sorted")) {
            Night night = night(kind);
            night.program.addParameters(Parameter.newBuilder().setName(kind));
            Prepared answer = night.prepare();
            Night.Run base = night.run().end(true);

            assertThat(night.deliver("a", lines("a", 9))
                            .run(opening -> opening.addReuseManifests(base.manifest))
                            .reused())
                    .isEmpty();
            assertThat(answer.getSurveyed().getManifestDigest()).isEqualTo(base.manifest);
            assertThat(answer.getWhyMissing()).contains("depend on the whole dataset");
        }
    }

    @Test
    void keepsNoFailureAndStillHashesAndMapsTheRest() throws Exception {
        Night night = night("failing").striped(0, 1).deliver("c", "!throw\n");
        night.program.addAllStripeStarts(night.cut().getStripeStartsList());
        Prepared answer = night.prepare();

        assertThat(answer.getNewMaps()).isEqualTo(8);
        assertThat(answer.getWhyMissing()).contains("the job fails on c");
        assertThat(answer.getSurveyed().getManifestDigest())
                .isEqualTo(rig.survey(night.root).getManifestDigest());
        assertThat(night.open(opening -> {}).ask(List.of(2, 3, 4), false).reused())
                .containsExactly(2, 4);
    }

    @Test
    void anOutputThatLostItsVoteOrRottedDoesNotComeBack() throws Exception {
        Night night = night("wrong");
        Files.createFile(night.faultOfPreparation(0, "MAP_OUTPUT"));
        Files.createFile(night.faultOfPreparation(1, "MAP_OUTPUT"));
        Files.createFile(night.faultOfPreparation(2, "SEGMENT"));
        night.prepare();
        Night.Run first = night.deliver("c", lines("c", 9)).open(opening -> {}).ask(List.of(0, 1), false);
        TaskResult wrong = first.latest.get(0).getResult();
        assertThat(first.ask(List.of(0), true).latest.get(0).getResult()).isNotEqualTo(wrong);
        first.end(false, 1);

        assertThat(night.run().reused()).containsExactly(4);
        assertThat(night.open(opening -> {}).ask(List.of(0, 1, 2, 4), false).reused())
                .containsExactly(4);
    }

    @Test
    void aStandbyAnswersATakeoverFromItsPreparedStripesWhateverTheyAreAskedWith() throws Exception {
        Night night = night("standby").striped(0, 2);
        night.program.addAllStripeStarts(night.cut().getStripeStartsList());
        assertThat(night.prepare().getNewMaps()).isEqualTo(8);

        Night.Run job = night.open(opening -> {});
        job.ask(job.tasksOf(0), false).ask(job.tasksOf(1, 2), false).finish();

        assertThat(job.reused()).containsExactly(0, 1, 2, 3, 14, 15, 16, 17);
        assertThat(job.results())
                .isEqualTo(night.run(opening -> opening.setReusePrepared(false)).results());
    }

    @Test
    void cutsEqualFilesAlikeThoughOneHasGrownAndOthersHaveArrived() throws Exception {
        ManifestFile named = ManifestFile.newBuilder()
                .setPath("b")
                .setLengthBytes(8_000 * 32)
                .build();
        Night here = new Night(rig, "here").striped().deliver("b", lines("b", 8_000));
        Night there = night("there").striped().deliver("b", lines("b", 8_000) + "zzz\n".repeat(9_000));

        assertThat(here.cut().getStripeStartsList())
                .hasSize(2)
                .isEqualTo(there.cut(named).getStripeStartsList())
                .isNotEqualTo(there.cut().getStripeStartsList());
    }

    @Test
    void aCorrectionReusesWhatJobsOnItsAncestorsLeftAndNoOtherJobDoes() throws Exception {
        Night night = night("corrected").striped();
        Night.Run base = night.run().end(true, 1);
        KeptOutputs left = rig.await(event -> event.hasKept()
                        && event.getKept()
                                .getLayouts(0)
                                .getSpecification()
                                .getManifestDigest()
                                .equals(base.manifest))
                .getKept()
                .getLayouts(0);
        night.program.addAllStripeStarts(left.getSpecification().getStripeStartsList());
        assertThat(night.run().reused()).isEmpty();

        Night.Run first = night.deliver("d", lines("D", 100))
                .run(opening -> opening.addReuseManifests(base.manifest))
                .end(true);
        Night.Run second = night.deliver("a", lines("a", 9)).run(opening -> opening.addReuseManifests(first.manifest));

        assertThat(first.reused()).containsExactly(0, 2, 7, 9, 14, 16);
        assertThat(second.reused()).hasSize(12);
    }

    @Test
    void aCorrectionReusesPackedMapsThoughItsOwnSizeForThemHasGrown() throws Exception {
        Night night = night("packed");
        Night.Run base = night.run(opening -> opening.getSpecificationBuilder().setMapBytes(150_000))
                .end(true);

        Night.Run corrected = night.deliver("d", lines("D", 200))
                .run(opening -> opening.addReuseManifests(base.manifest)
                        .getSpecificationBuilder()
                        .setMapBytes(151_000));

        assertThat(corrected.numbers.layout().maps()).isEqualTo(2);
        assertThat(corrected.reused()).containsExactly(0);
    }

    @Test
    void aReduceReadsOutputsThatHaveDifferentNumbersOfSlices() throws Exception {
        Night night = prepared("sliced");
        night.program.setSplitBytes(4 << 20).setPartitions(0, 1);
        night.prepare();
        night.deliver("e", lines("e", 900_000)).prepare();

        assertThat(night.deliver("c", lines("c", 900_000)).run().reused()).hasSize(9);
    }

    @Test
    void dropsTheOutputsOfAMachineInQuarantine() throws Exception {
        Night night = prepared("suspect");
        rig.send(EngineCommand.newBuilder().setQuarantine(Machines.newBuilder().addNames("a1")));
        rig.send(EngineCommand.newBuilder().setQuarantine(Machines.getDefaultInstance()));

        assertThat(night.run().reused()).isEmpty();
    }

    @Test
    void noWordsOfAnotherJobMakeItsDiskCountAsFull() throws Exception {
        Night night = new Night(rig, "beside-words").deliver("b", lines("b", 25_000));
        night.prepare();

        for (Class<?> code : List.of(Neighbours.ParsesNumbers.class, Neighbours.ClaimsAFullDisk.class)) {
            List<String> files = List.of("write failed: No space left on device\n", "Disk quota exceeded\n");
            TestJob other = new TestJob(
                    rig,
                    code.getSimpleName(),
                    1,
                    files,
                    Specification.newBuilder().setClassName(code.getName()));
            other.run(other.round(0));
            other.close();

            assertThat(other.latest.get(0).toString()).contains("No space left on device");
            assertThat(rig.events)
                    .noneMatch(event ->
                            event.hasMended() || event.getAttempt().getTrouble().getScratchFull());
        }

        assertThat(night.run().end(false).reused()).hasSize(8);
    }
}
