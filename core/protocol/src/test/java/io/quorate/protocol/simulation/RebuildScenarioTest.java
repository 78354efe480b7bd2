package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterHead;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StoredPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** More than f journals are lost. The oracle sees to it that no name gets a second value and no output is deleted. */
class RebuildScenarioTest {
    private static final long MINUTE = 60_000;
    private static final String ALL = "abcd";

    private final Map<Node, SortedMap<String, ByteString>> journalBackups = new HashMap<>();
    private final Map<Node, FakeDecisionFiles> storeBackups = new HashMap<>();
    private Scenario scenario = new Scenario();

    @ParameterizedTest
    @CsvSource({"ab,false", "abc,false", "abcd,false", "ab,true", "bcd,true", "abcd,true"})
    void theSitesRefuseUntilTheRegisterIsRebuiltAndThenKnowEveryName(String lost, boolean hasBackup) {
        backUp();
        FakeJob first = runJobsOfEveryEnding();
        Set<String> names = Set.copyOf(scenario.site("a").core().decidedNames(""));
        sites(lost).forEach(Node::crash);
        sites(lost).forEach(node -> node.replaceJournal(hasBackup ? journalBackups.get(node) : new TreeMap<>()));
        sites(lost).forEach(Node::start);
        FakeJob next = scenario.submit(scenario.job("next"));
        scenario.pass(MINUTE);

        assertThat(scenario.world.oracle().valueOf(Names.JOB + "next")).isEmpty();
        assertThat(sites(ALL))
                .allSatisfy(node -> assertThat(node.core().view().getRefusal())
                        .contains(String.join(", ", lost.split("")), "quorate site rebuild"));
        rebuild(ALL);
        scenario.awaitCommit(next);
        assertThat(sites(ALL)).allSatisfy(node -> {
            assertThat(node.core().decidedNames("")).containsAll(names);
            assertThat(node.core().view().getRefusal()).isEmpty();
        });
        assertThat(scenario.site("a").store().partsOf(first.id())).isPositive();
    }

    @Test
    void aRefusalOutlastsRestartsAndDaysAndDeletesNothing() {
        scenario = new Scenario(new World.Shape(4, 1, 2, new Timing(500, 4_000, 8_000, 10_000), 50), Scenario.MAPS);
        FakeJob first = scenario.job("first");
        scenario.run(first);
        ByteString unknown = ByteString.copyFromUtf8("code of a job that only the lost journals knew");
        scenario.site("d").store().addBlob(unknown);
        loseJournals("abc");
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(Node::start);
        scenario.pass(10 * MINUTE);

        assertThat(sites("abc")).noneMatch(Node::isCaughtUp);
        assertThat(scenario.site("d").store().holdsBlob(unknown)).isTrue();
        scenario.site("a").store().addBlob(unknown);
        rebuild(ALL);
        scenario.pass(10 * MINUTE);
        assertThat(scenario.site("a").store().holdsBlob(unknown)).isTrue();
    }

    @Test
    void threeStoresSufficeWithOneOldAmongThemAndTheFourthSiteJoinsAsANewOne() {
        backUp();
        runJobsOfEveryEnding();
        Set<String> names = Set.copyOf(scenario.site("a").core().decidedNames(""));
        loseJournals(ALL);
        scenario.site("d").crash();
        scenario.site("d").store().wipe();
        scenario.site("a").store().decisions.replaceWith(storeBackups.get(scenario.site("a")));
        rebuild("abc");
        scenario.run(scenario.job("next"));
        scenario.site("d").start();
        scenario.await(scenario.site("d")::isReady);

        assertThat(sites(ALL))
                .allSatisfy(node ->
                        assertThat(node.store().decisions.byName.keySet()).containsAll(names));
    }

    @Test
    void theOneStoreThatIsNotOldIsWaitedForThoughItIsSlow() {
        backUp();
        runJobsOfEveryEnding();
        loseJournals(ALL);
        sites("abc").forEach(node -> node.store().decisions.replaceWith(storeBackups.get(node)));
        scenario.site("d").store().latencyMillis = 2_000;
        rebuild(ALL);

        assertThat(sites(ALL))
                .allMatch(node -> node.core().decision(Names.JOB + "cancelled").isPresent());
    }

    @Test
    void storesThatEachLostAnotherDecisionMakeUpForOneAnother() {
        runJobsOfEveryEnding();
        List<String> names = scenario.site("a").core().decidedNames("");
        loseJournals(ALL);
        IntStream.range(0, 4)
                .forEach(i -> sites(ALL).get(i).store().decisions.byName.remove(names.get(i)));
        rebuild(ALL);
        scenario.await(() -> sites(ALL).stream().allMatch(Node::isReady));

        assertThat(sites(ALL))
                .allSatisfy(node ->
                        assertThat(node.store().decisions.byName.keySet()).containsAll(names));
    }

    @ParameterizedTest
    @ValueSource(strings = {"one decision everywhere", "two stores", "the stores of an earlier release"})
    void tooFewWholeStoresRebuildNothing(String loss) {
        runJobsOfEveryEnding();
        loseJournals(ALL);
        switch (loss) {
            case "one decision everywhere" ->
                sites(ALL).forEach(node -> node.store().decisions.byName.remove(Names.JOB + "cancelled"));
            case "two stores" -> sites("cd").forEach(node -> node.store().wipe());
            default -> sites(ALL).forEach(node -> node.store().decisions.wipe());
        }
        orderRebuild(ALL);
        scenario.pass(5 * MINUTE);

        assertThat(sites(ALL)).noneMatch(Node::isCaughtUp);
        assertThat(scenario.site("a").core().registerTrouble().orElseThrow()).contains("not whole");
    }

    /** As under a federation's file from before a key was replaced. */
    @Test
    void aStoreWithADecisionThatDoesNotVerifyIsNotWhole() {
        runJobsOfEveryEnding();
        backUp();
        loseJournals(ALL);
        String name = Names.OUTCOME + "cancelled";
        sites(ALL)
                .forEach(node -> node.store()
                        .decisions
                        .byName
                        .compute(
                                name,
                                (unused, decision) -> decision.toBuilder()
                                        .setPrecommits(
                                                0,
                                                decision.getPrecommits(0).toBuilder()
                                                        .setSignature(decision.getPrecommits(1)
                                                                .getSignature()))
                                        .build()));
        assertRebuildWaits(ALL, "its decision on outcome/cancelled does not verify");

        sites(ALL).forEach(node -> node.store().decisions.replaceWith(storeBackups.get(node)));
        awaitCancellationAt(ALL);
    }

    /** Every decision may verify without the new key, and a statement inside one of them not. */
    @Test
    void norIsOneThatHasRunWithALaterFederationsFile() {
        runJobsOfEveryEnding();
        loseJournals(ALL);
        sites(ALL).forEach(node -> node.store().decisions.changeHead(head -> head.setRetiredKeys(1)));

        assertRebuildWaits(ALL, "key was replaced after");
    }

    @Test
    void norIsOneWhoseLastDecisionMakesUpTheNumberForALostOne() {
        runJobsOfEveryEnding();
        loseJournals(ALL);
        for (Node node : sites(ALL)) {
            FakeDecisionFiles files = node.store().decisions;
            files.changeHead(unused -> files.headBesideLastDecision.toBuilder());
            files.byName.remove(Names.OUTCOME + "cancelled");
        }

        assertRebuildWaits(ALL, "it has lost decisions");
    }

    @Test
    void norIsOneOfAnEarlierReleaseUntilTheOperatorsVouchForIt() {
        runJobsOfEveryEnding();
        loseJournals(ALL);
        sites(ALL).forEach(node -> node.store().decisions.changeHead(head -> head.setOfEarlierRelease(true)));
        assertRebuildWaits(ALL, "release 0.1.0 may have bound names");

        orderRebuild(ALL, true);
        awaitCancellationAt(ALL);
    }

    /** Release 0.1.0 has bound names, and left the stores as they were. */
    @Test
    void anUpgradeWithTheJournalsMakesSuchAStoreWhole() {
        backUp();
        runJobsOfEveryEnding();
        for (Node node : sites(ALL)) {
            node.crash();
            node.store().decisions.replaceWith(storeBackups.get(node));
            node.store().decisions.changeHead(head -> head.setOfEarlierRelease(true));
        }
        sites(ALL).forEach(Node::start);
        scenario.await(() -> sites(ALL).stream().allMatch(Node::isReady));
        loseJournals(ALL);
        orderRebuild(ALL);

        awaitCancellationAt(ALL);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", "abc"})
    void moreThanFStoresFromBackupsWaitForASiteThatIsLate(String restored) {
        restoreOlderBackupsAt(restored);
        scenario.site("d").crash();
        assertRebuildWaits("abc", "too many stores are copies");

        orderRebuild("d");
        awaitCancellationAt(ALL);
    }

    @ParameterizedTest
    @CsvSource({"a,false", "ab,true"})
    void fewerDoNotAndTheOperatorsCanGiveThatSiteUp(String restored, boolean acceptOldStores) {
        restoreOlderBackupsAt(restored);
        scenario.site("d").crash();
        orderRebuild("abc", acceptOldStores);

        awaitCancellationAt("abc");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", "abc"})
    void backupsWithALaterHeadThanFilesCountAsCopies(String restored) {
        scenario.run(scenario.job("during"));
        restoreOlderBackupsAt(restored);
        sites(restored).forEach(node -> node.store().decisions.byName.remove(Names.OUTCOME + "during"));
        scenario.site("d").crash();
        orderRebuild("abc");
        scenario.pass(MINUTE);
        assertThat(sites("abc")).noneMatch(Node::isCaughtUp);

        orderRebuild("d");
        awaitCancellationAt(ALL);
        assertThat(sites(ALL))
                .allMatch(node -> node.core().decision(Names.OUTCOME + "during").isPresent());
        scenario.run(scenario.job("next"));
    }

    @Test
    void whatEverySuchBackupLacksIsGivenUpOnlyByTheOperators() {
        cancel("during");
        stopAndLose(Names.JOB + "during", Names.OUTCOME + "during");
        assertRebuildWaits(ALL, "it has lost decisions");

        orderRebuild(ALL, true);
        scenario.run(scenario.job("next"));
    }

    @Test
    void anIdWhoseOutcomeOutlivedItsJobIsNeverBoundAgain() {
        RegisterHead early = headOf("a");
        cancel("torn");
        rebuildFromTornBackups(early, Names.JOB + "torn");
        FakeJob again = scenario.submit(new FakeJob("torn", "other code", scenario.dataset, List.of(4, 2)));
        scenario.pass(MINUTE);

        assertThat(sites(ALL)).allSatisfy(node -> {
            assertThat(node.core().decision(Names.JOB + "torn")).isEmpty();
            assertThat(node.core().objectionTo(Names.JOB + "torn", again.specification()))
                    .hasValueSatisfying(words -> assertThat(words).contains("take another name"));
        });
        scenario.run(scenario.job("next"));
    }

    @ParameterizedTest
    @CsvSource({"payments,true", "other files,false"})
    void aDatasetWhoseJobOutlivedItIsBoundOnlyToTheSameFiles(String content, boolean isBound) {
        RegisterHead early = headOf("a");
        FakeDataset torn = adopt("torn", "payments");
        cancel(new FakeJob("reader", "code", torn, List.of(4, 2)));
        rebuildFromTornBackups(early, Names.DATASET + "torn");
        adopt("torn", content);

        assertThat(sites(ALL))
                .allMatch(node -> node.core().decision(Names.DATASET + "torn").isPresent() == isBound);
    }

    @Test
    void aDatasetWhoseRemovalOutlivedItIsNeverBoundAgain() {
        RegisterHead early = headOf("a");
        scenario.world.client().remove(adopt("torn", "first files"));
        scenario.pass(MINUTE);
        rebuildFromTornBackups(early, Names.DATASET + "torn");
        adopt("torn", "other files");

        assertThat(sites(ALL))
                .noneMatch(node -> node.core().decision(Names.DATASET + "torn").isPresent());
    }

    @Test
    void aSiteThatWasGivenUpBringsBackNoJobOnTheFormerFilesOfADataset() {
        returnAfterADatasetIsBoundAnew(
                former -> scenario.submit(new FakeJob("reader", "code", former, List.of(4, 2)).taking(600_000)));

        assertThat(sites(ALL))
                .noneMatch(node -> node.core().decision(Names.JOB + "reader").isPresent());
    }

    @Test
    void norTheRemovalOfThoseFiles() {
        returnAfterADatasetIsBoundAnew(scenario.world.client()::remove);

        assertThat(sites(ALL))
                .noneMatch(node -> node.core().decision(Names.REMOVAL + "again").isPresent());
    }

    @Test
    void itDoesBringBackTheRemovalOfADatasetThatIsStillTheSame() {
        FakeDataset gone = adopt("gone", "first files");
        backUp();
        scenario.world.client().remove(gone);
        giveUpTheOnlyCurrentStore();
        bringThatSiteBack();

        assertThat(sites(ALL))
                .allMatch(node -> node.core().decision(Names.REMOVAL + "gone").isPresent());
    }

    @Test
    void norTheResultOfAFormerJobOfTheSameId() {
        backUp();
        scenario.run(scenario.job("again"));
        giveUpTheOnlyCurrentStore();
        FakeJob again = new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)).taking(30_000);
        scenario.submit(again);
        scenario.pass(10_000);
        bringThatSiteBack();

        scenario.awaitCommit(again);
    }

    @Test
    void thatSiteVotesOnTheOutcomeOfTheNewJob() {
        assertTheNewJobEndsWithThatSitesVote(false);
    }

    @Test
    void itAlsoVotesOnItAfterARestart() {
        assertTheNewJobEndsWithThatSitesVote(true);
    }

    private void assertTheNewJobEndsWithThatSitesVote(boolean isRestarted) {
        backUp();
        scenario.run(scenario.job("again"));
        giveUpTheOnlyCurrentStore();
        FakeJob again = new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)).taking(600_000);
        scenario.submit(again);
        scenario.pass(10_000);
        bringThatSiteBack();
        if (isRestarted) {
            scenario.site("d").crash();
            bringThatSiteBack();
        }
        scenario.site("c").crash();
        scenario.world.client().cancel(again.id(), false);
        scenario.pass(MINUTE);

        assertThat(scenario.world.oracle().valueOf(Names.OUTCOME + again.id()))
                .as("the new job's outcome")
                .hasValueSatisfying(
                        outcome -> assertThat(outcome.hasCancelled()).isTrue());
        assertThat(scenario.site("d").store().decisions.byName.get(Names.OUTCOME + again.id()))
                .isEqualTo(scenario.site("d")
                        .core()
                        .decision(Names.OUTCOME + again.id())
                        .orElseThrow());
    }

    @Test
    void theNextRebuildTakesInNoJobThatThatSiteHasLeftOut() {
        aSiteThatWasGivenUpBringsBackNoJobOnTheFormerFilesOfADataset();
        loseJournals("cd");
        rebuild(ALL);
        scenario.pass(MINUTE);

        assertThat(sites(ALL))
                .as("sites without the job on the former files")
                .noneMatch(node -> node.core().decision(Names.JOB + "reader").isPresent());
    }

    @Test
    void norTheOutcomeOfAFormerJobWhileTheNewOneIsOpen() {
        bindAJobAnew(() -> scenario.run(scenario.job("again")));
        bringThatSiteBack();

        assertLeftOutForGood(Names.OUTCOME + "again");
    }

    @Test
    void theCancellationOfAFormerJobDoesNotHitTheNewOne() {
        bindAJobAnew(() -> cancel("again"));
        bringThatSiteBack();

        assertLeftOutForGood(Names.OUTCOME + "again");
    }

    @Test
    void norDoesTheRemovalOfItsOutput() {
        backUp();
        scenario.run(scenario.job("again"));
        scenario.world.client().removeOutput("again");
        giveUpTheOnlyCurrentStore();
        scenario.run(new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)));
        bringThatSiteBack();

        assertLeftOutForGood(Names.OUTPUT_REMOVAL + "again");
    }

    @Test
    void norDoesThePruningOfAFormerDataset() {
        returnAfterADatasetIsBoundAnew(former -> scenario.world.client().prune(former, "nonce"));

        assertThat(sites(ALL))
                .allMatch(node -> node.core().decidedNames(Names.EXPIRY).isEmpty());
        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @Test
    void aJobThatIsLeftOutTakesItsOutcomeAndItsRemovalWithIt() {
        returnAfterADatasetIsBoundAnew(former -> {
            scenario.run(new FakeJob("reader", "code", former, List.of(4, 2)));
            scenario.world.client().removeOutput("reader");
        });

        assertLeftOutForGood(Names.JOB + "reader", Names.OUTCOME + "reader", Names.OUTPUT_REMOVAL + "reader");
    }

    @Test
    void whatIsNotAboutANameThatWasBoundAnewComesBackBesideWhatIs() {
        returnAfterADatasetIsBoundAnew(former -> {
            scenario.world.client().remove(former);
            cancel("cancelled");
            FakeDataset gone = adopt("gone", "its own files");
            cancel(new FakeJob("reader", "code", gone, List.of(4, 2)));
            scenario.world.client().remove(gone);
        });

        assertThat(sites(ALL))
                .allSatisfy(node -> assertThat(node.core().decidedNames(""))
                        .contains(Names.OUTCOME + "cancelled", Names.OUTCOME + "reader", Names.REMOVAL + "gone"));
        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @Test
    void aJobComesBackIfItsDatasetWasBoundAnewToTheSameFiles() {
        backUp();
        FakeDataset dataset = adopt("again", "first files");
        cancel(new FakeJob("reader", "code", dataset, List.of(4, 2)));
        giveUpTheOnlyCurrentStore();
        scenario.world.client().adopt(dataset, List.of("a", "b", "c"));
        scenario.pass(MINUTE);
        bringThatSiteBack();

        assertThat(sites(ALL))
                .allSatisfy(node -> assertThat(node.core().decidedNames(""))
                        .contains(Names.JOB + "reader", Names.OUTCOME + "reader"));
    }

    @Test
    void theNewDatasetCanStillBeRemovedWithThatSitesVote() {
        returnAfterADatasetIsBoundAnew(scenario.world.client()::remove);
        assertThat(scenario.world.oracle().valueOf(Names.REMOVAL + "again")).isEmpty();
        scenario.site("c").crash();
        scenario.world.client().remove(FakeDataset.of("again", "other files", Scenario.MAPS));
        scenario.pass(MINUTE);

        assertThat(sites("abd")).allMatch(node -> node.store().decisions.byName.containsKey(Names.REMOVAL + "again"));
    }

    /** The store takes 100 ms for a command, so the site dies after each of them in turn. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200, 300, 400, 500, 600, 700})
    void theRemovalStaysOutWheneverThatSiteDiesOnItsWayBack(int afterMillis) {
        bindADatasetAnew(scenario.world.client()::remove);
        Node site = scenario.site("d");
        site.store().latencyMillis = 100;
        site.start();
        scenario.await(site::isCaughtUp);
        scenario.pass(afterMillis);
        site.crash();
        bringThatSiteBack();

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @Test
    void itAlsoStaysOutIfThatSitesStoreIsFullAtFirst() {
        bindADatasetAnew(scenario.world.client()::remove);
        Node site = scenario.site("d");
        site.store().full = true;
        bringThatSiteBack();
        scenario.pass(scenario.world.timing().scrubMillis());
        assertThat(site.isReady()).isFalse();
        site.store().full = false;
        scenario.await(site::isReady);

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @ParameterizedTest
    @CsvSource({"dataset/again,true", "removal/again,true", "'',true", "dataset/again,false", "removal/again,false"})
    void itAlsoStaysOutIfFilesCannotBeReadForAWhile(String name, boolean isFromTheStart) {
        bindADatasetAnew(scenario.world.client()::remove);
        Node site = scenario.site("d");
        FakeDecisionFiles files = site.store().decisions;
        if (!isFromTheStart) {
            scenario.site("c").crash();
            site.start();
            scenario.pass(MINUTE);
            assertThat(site.isCaughtUp()).isFalse();
        }
        files.unreadable.addAll(name.isEmpty() ? files.byName.keySet() : Set.of(name));
        (isFromTheStart ? site : scenario.site("c")).start();
        scenario.await(site::isCaughtUp);
        scenario.pass(MINUTE);
        String wait = site.core().view().getCustody().getRestoring();
        files.unreadable.clear();
        scenario.await(site::isReady);
        scenario.pass(scenario.world.timing().scrubMillis() + MINUTE);

        assertLeftOutForGood(Names.REMOVAL + "again");
        assertThat(wait).contains("cannot read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"restart", "lost journal", "lost journal and a late loss", "rebuild"})
    void filesThatStayUnreadableAreSavedAgainIfThePeersHaveTheirDecisions(String occasion) {
        runJobsOfEveryEnding();
        Node site = scenario.site("d");
        FakeDecisionFiles files = site.store().decisions;
        if (occasion.endsWith("late loss")) {
            scenario.site("c").crash();
            loseJournals("d");
            scenario.pass(MINUTE);
        }
        files.unreadable.addAll(files.byName.keySet());
        switch (occasion) {
            case "restart" -> {
                site.crash();
                site.start();
                scenario.await(site::isReady);
                scenario.pass(scenario.world.timing().scrubMillis() + MINUTE);
            }
            case "lost journal" -> loseJournals("d");
            case "rebuild" -> {
                loseJournals(ALL);
                rebuild(ALL);
            }
            default -> scenario.site("c").start();
        }
        scenario.await(site::isReady);
        assertThat(files.unreadable).isEmpty();
        scenario.site("c").crash();
        cancel("next");

        assertThat(files.byName).containsKey(Names.OUTCOME + "next");
    }

    @Test
    void aFileThatOnlyThatSiteHasIsWaitedForUntilItIsDeleted() {
        bindADatasetAnew(scenario.world.client()::remove);
        Node site = scenario.site("d");
        site.store().decisions.unreadable.add(Names.REMOVAL + "again");
        bringThatSiteBack();
        assertThat(site.isReady()).isFalse();
        site.store().decisions.byName.remove(Names.REMOVAL + "again");
        scenario.await(site::isReady);

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aCorrectionComesBackIfItsJobWasRepeatedInWhateverLayout(int partitions) {
        returnAfterACorrectedJobIsBoundAnew(
                () -> new FakeJob("again", "code", scenario.dataset, List.of(4, partitions)));

        assertTheCorrectionIsBack();
    }

    /** Each preparation draws its own. */
    @Test
    void itAlsoComesBackIfTheRepeatHasAnotherSeed() {
        returnAfterARepeatWith(
                Layouts.withSeed(Specification.getDefaultInstance(), Optional.of("0123456789abcdef")).toBuilder());

        assertTheCorrectionIsBack();
    }

    @Test
    void itAlsoComesBackIfTheRepeatDiffersInAnIncidentalParameter() {
        Specification.Builder extras = withAnotherFolder();
        extras.addParametersBuilder().setName(Repeats.INCIDENTAL).setValue("folder.between.jobs");
        returnAfterARepeatWith(extras);

        assertTheCorrectionIsBack();
    }

    @Test
    @ExpectedToFail(value = "an earlier client did not say which are incidental", withExceptions = AssertionError.class)
    void alsoIfAClientOfAnEarlierReleaseHasRepeatedIt() {
        returnAfterARepeatWith(withAnotherFolder());

        assertTheCorrectionIsBack();
    }

    private static Specification.Builder withAnotherFolder() {
        Specification.Builder extras = Specification.newBuilder();
        extras.addParametersBuilder().setName("folder.between.jobs").setValue("tmp-4711");
        return extras;
    }

    private void returnAfterARepeatWith(Specification.Builder extras) {
        returnAfterACorrectedJobIsBoundAnew(() -> new FakeJob(
                "again", "code", scenario.dataset, List.of(4, 2), scenario.dataset.splitBytes(), extras.build()));
    }

    @ParameterizedTest
    @CsvSource({"code,true", "other code,false"})
    void itSupersedesNoJobOnOtherInputOrWithOtherCode(String code, boolean hasOtherInput) {
        returnAfterACorrectedJobIsBoundAnew(() -> new FakeJob(
                "again", code, hasOtherInput ? adopt("present", "other files") : scenario.dataset, List.of(4, 2)));

        assertLeftOutForGood(Names.JOB + "correction", Names.OUTCOME + "correction");
    }

    @Test
    void theOutputOfARepeatOutlivesARemovalFromBeforeIt() {
        backUp();
        scenario.run(scenario.job("again"));
        scenario.world.client().removeOutput("again");
        giveUpTheOnlyCurrentStore();
        scenario.run(scenario.job("again").submittedAt(1));
        bringThatSiteBack();

        assertLeftOutForGood(Names.OUTPUT_REMOVAL + "again");
    }

    private void returnAfterACorrectedJobIsBoundAnew(Supplier<FakeJob> anew) {
        backUp();
        scenario.run(new FakeJob("again", "code", scenario.dataset, List.of(4, 2)));
        // The oracle forgets who computed a job that was given up, so only a cancelled one can come back here.
        cancel(scenario.job("correction").superseding("again"));
        giveUpTheOnlyCurrentStore();
        scenario.run(anew.get().submittedAt(1));
        bringThatSiteBack();
    }

    private void assertTheCorrectionIsBack() {
        assertThat(sites(ALL))
                .allSatisfy(node -> assertThat(node.core().decidedNames(""))
                        .contains(Names.JOB + "correction", Names.OUTCOME + "correction"));
    }

    @Test
    void itAlsoStaysOutIfThatSitesStoreHasLostTheFormerDataset() {
        bindADatasetAnew(this::removeNamingItsBinding);
        scenario.site("d").store().decisions.byName.remove(Names.DATASET + "again");
        bringThatSiteBack();

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @Test
    @ExpectedToFail(value = "nothing shows which files the removal was for", withExceptions = AssertionError.class)
    void alsoIfTheRemovalNamesNoBinding() {
        bindADatasetAnew(scenario.world.client()::remove);
        scenario.site("d").store().decisions.byName.remove(Names.DATASET + "again");
        bringThatSiteBack();

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOthersKeepTheNewDatasetIfThatSiteReturnsWithItsJournalOrByARebuild(boolean keepsItsJournal) {
        returnAgainstTheGuide(
                keepsItsJournal,
                () -> removeNamingItsBinding(adopt("again", "first files")),
                () -> adopt("again", "other files"));

        assertLeftOutAtTheOthers(Names.REMOVAL + "again");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoTheyTakeTheFormerJobsResultOrTheRemovalOfItsOutput(boolean keepsItsJournal) {
        returnAgainstTheGuide(
                keepsItsJournal,
                () -> {
                    scenario.run(scenario.job("again"));
                    scenario.world
                            .client()
                            .removeNamingItsBinding(
                                    Names.JOB + "again",
                                    Request.newBuilder()
                                            .setRemoveOutput(
                                                    RemoveOutput.newBuilder().setJobId("again")));
                },
                () -> {
                    scenario.submit(
                            new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)).taking(600_000));
                    scenario.pass(10_000);
                });

        assertLeftOutAtTheOthers(Names.OUTCOME + "again", Names.OUTPUT_REMOVAL + "again");
    }

    /** It learns the removal first, when nothing speaks against it. */
    @Test
    void aSiteThatHasTheFormerRemovalAndThenLearnsTheNewDatasetPurgesNothing() {
        bindADatasetAnew(this::removeNamingItsBinding);
        Node site = scenario.site("d");
        site.store().decisions.byName.remove(Names.DATASET + "again");
        site.store().deliver(FakeDataset.of("again", "other files", Scenario.MAPS));
        int purges = site.store().purges;
        rebuild("d");
        scenario.pass(10 * MINUTE);

        assertThat(site.core().decidedNames("")).contains(Names.DATASET + "again", Names.REMOVAL + "again");
        assertThat(site.store().purges).isEqualTo(purges);
    }

    @Test
    @ExpectedToFail(value = "it takes the former dataset for the register's", withExceptions = AssertionError.class)
    void itAlsoStaysOutIfThatSiteReturnsByARebuild() {
        bindADatasetAnew(scenario.world.client()::remove);
        rebuild("d");
        scenario.pass(MINUTE);

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    @Test
    @ExpectedToFail(value = "its journal has the former dataset", withExceptions = AssertionError.class)
    void itAlsoStaysOutIfThatSiteKeepsItsJournal() {
        Node site = scenario.site("d");
        bindADatasetAnew(former -> {
            scenario.world.client().remove(former);
            scenario.pass(MINUTE);
            journalBackups.put(site, site.copyOfJournal());
        });
        site.replaceJournal(journalBackups.get(site));
        bringThatSiteBack();

        assertLeftOutForGood(Names.REMOVAL + "again");
    }

    /** That site then shows the former bindings, so it counts among the f. */
    private void returnAgainstTheGuide(boolean keepsItsJournal, Runnable former, Runnable anew) {
        Node site = scenario.site("d");
        backUp();
        former.run();
        scenario.pass(MINUTE);
        journalBackups.put(site, site.copyOfJournal());
        giveUpTheOnlyCurrentStore();
        anew.run();
        var unused = site.turnByzantine();
        if (keepsItsJournal) {
            site.replaceJournal(journalBackups.get(site));
            bringThatSiteBack();
        } else {
            rebuild("d");
            scenario.pass(MINUTE);
        }
    }

    private void removeNamingItsBinding(FakeDataset dataset) {
        Request.Builder request =
                Request.newBuilder().setRemoveDataset(RemoveDataset.newBuilder().setName(dataset.name()));
        scenario.world.client().removeNamingItsBinding(Names.DATASET + dataset.name(), request);
    }

    /** Also after a rebuild that needs the store of the site that has them. */
    private void assertLeftOutAtTheOthers(String... names) {
        assertThat(scenario.site("d").core().decidedNames("")).contains(names);
        assertThat(sites("abc"))
                .allSatisfy(node -> assertThat(node.core().decidedNames("")).doesNotContain(names));
        scenario.site("a").crash();
        loseJournals("bcd");
        rebuild("bcd");
        assertThat(sites("bc"))
                .allSatisfy(node -> assertThat(node.core().decidedNames("")).doesNotContain(names));
    }

    /** Also after a rebuild that needs the store of the site that has returned. */
    private void assertLeftOutForGood(String... names) {
        assertThat(sites(ALL))
                .allSatisfy(node -> assertThat(node.core().decidedNames("")).doesNotContain(names));
        scenario.site("a").crash();
        loseJournals("bcd");
        rebuild("bcd");
        assertThat(sites("bcd"))
                .allSatisfy(node -> assertThat(node.core().decidedNames("")).doesNotContain(names));
    }

    private void bindAJobAnew(Runnable formerJob) {
        backUp();
        formerJob.run();
        giveUpTheOnlyCurrentStore();
        scenario.submit(new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)).taking(600_000));
        scenario.pass(10_000);
    }

    private void returnAfterADatasetIsBoundAnew(Consumer<FakeDataset> withFormerFiles) {
        bindADatasetAnew(withFormerFiles);
        bringThatSiteBack();
    }

    private void bindADatasetAnew(Consumer<FakeDataset> withFormerFiles) {
        backUp();
        withFormerFiles.accept(adopt("again", "first files"));
        giveUpTheOnlyCurrentStore();
        adopt("again", "other files");
    }

    private void giveUpTheOnlyCurrentStore() {
        scenario.pass(MINUTE);
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.engine().forgetEverything());
        sites(ALL).forEach(node -> node.replaceJournal(new TreeMap<>()));
        sites("abc").forEach(node -> node.store().decisions.replaceWith(storeBackups.get(node)));
        sites("abc").forEach(node -> node.store().loseParts());
        scenario.world.oracle().forgetAllBut(Set.of(Names.DATASET + scenario.dataset.name()));
        rebuild("abc");
    }

    private void bringThatSiteBack() {
        scenario.site("d").start();
        scenario.await(scenario.site("d")::isCaughtUp);
        scenario.pass(MINUTE);
    }

    private FakeDataset adopt(String name, String content) {
        FakeDataset dataset = FakeDataset.of(name, content, Scenario.MAPS);
        scenario.world.client().adopt(dataset, scenario.world.federation().sites());
        scenario.pass(MINUTE);
        return dataset;
    }

    private void cancel(String id) {
        cancel(scenario.job(id));
    }

    private void cancel(FakeJob job) {
        scenario.submit(job.taking(600_000));
        scenario.world.client().cancel(job.id(), false);
        assertThat(scenario.outcome(job).hasCancelled()).isTrue();
        scenario.pass(MINUTE);
    }

    private RegisterHead headOf(String site) {
        return scenario.site(site).store().decisions.readHead().getRegisterHead();
    }

    /** The backups took the head first, and the folder of the lost name before that was bound. */
    private void rebuildFromTornBackups(RegisterHead early, String lost) {
        stopAndLose(lost);
        sites(ALL)
                .forEach(node -> node.store()
                        .decisions
                        .changeHead(head ->
                                early.toBuilder().setSerial(head.getSerial()).setCopied(true)));
        rebuild(ALL);
    }

    private void stopAndLose(String... names) {
        for (Node node : sites(ALL)) {
            node.crash();
            node.replaceJournal(new TreeMap<>());
            Stream.of(names).forEach(node.store().decisions.byName::remove);
            node.store().decisions.changeHead(head -> head.setCopied(true));
        }
        scenario.world
                .oracle()
                .forgetAllBut(
                        Set.copyOf(scenario.site("a").store().decisions.byName.keySet()));
    }

    private void restoreOlderBackupsAt(String restored) {
        backUp();
        runJobsOfEveryEnding();
        loseJournals(ALL);
        for (Node node : sites(restored)) {
            node.store().decisions.replaceWith(storeBackups.get(node));
            node.store().decisions.changeHead(head -> head.setCopied(true));
        }
    }

    private void assertRebuildWaits(String names, String reason) {
        orderRebuild(names);
        scenario.pass(5 * MINUTE);
        assertThat(sites(names)).noneMatch(Node::isCaughtUp);
        assertThat(sites(names))
                .allSatisfy(node ->
                        assertThat(node.core().registerTrouble().orElseThrow()).contains(reason));
    }

    private void awaitCancellationAt(String names) {
        scenario.await(() -> sites(names).stream().allMatch(Node::isCaughtUp));
        assertThat(sites(names))
                .allMatch(node ->
                        node.core().decision(Names.OUTCOME + "cancelled").isPresent());
    }

    @Test
    void aLiarThatDeniesEveryDecisionSetsNoNameFree() {
        backUp();
        runJobsOfEveryEnding();
        loseJournals(ALL);
        Node liar = scenario.site("d");
        liar.crash();
        liar.turnByzantine();
        liar.store().wipe();
        liar.replaceJournal(journalBackups.get(liar));
        liar.store().decisions.replaceWith(storeBackups.get(liar));
        liar.start();
        scenario.pass(MINUTE);
        assertThat(sites("abc")).noneMatch(Node::isCaughtUp);

        scenario.site("c").crash();
        rebuild("abd");
        assertThat(sites("ab"))
                .allMatch(node -> node.core().decision(Names.JOB + "cancelled").isPresent());
    }

    static IntStream moments() {
        return IntStream.concat(
                IntStream.range(0, 12).map(i -> 25 * i), IntStream.range(0, 40).map(i -> 5_500 + 50 * i));
    }

    /** The moments cover the binding, the tasks and the outcome. Two journals go at odd ones, and one site stays dark. */
    @ParameterizedTest
    @MethodSource("moments")
    void aJobThatIsUnderWayAtTheLossEndsRightly(int afterMillis) {
        FakeJob job = scenario.submit(scenario.job("open"));
        scenario.pass(afterMillis);
        boolean isOdd = afterMillis / 50 % 2 == 1;
        String lost = isOdd ? "ab" : ALL;
        String rebuilt = isOdd ? "abc" : ALL;
        List<String> acknowledged = Stream.of(Names.JOB, Names.OUTCOME)
                .map(kind -> kind + job.id())
                .filter(name -> sites(ALL).stream()
                                .filter(node -> node.core().storageOf(name) != SiteCore.Storage.UNSAVED)
                                .count()
                        >= 3)
                .toList();
        sites(ALL).forEach(Node::crash);
        sites(lost).forEach(node -> node.replaceJournal(new TreeMap<>()));
        Set<String> stored = sites(rebuilt).stream()
                .flatMap(node -> node.store().decisions.byName.keySet().stream())
                .collect(Collectors.toSet());
        assertThat(stored).containsAll(acknowledged);
        scenario.world.oracle().forgetAllBut(stored);
        rebuild(rebuilt);
        scenario.submit(job);

        scenario.awaitCommit(job);
    }

    @Test
    void storesOfAnEarlierReleaseGetTheirDecisionsBeforeTheSiteIsReady() {
        runJobsOfEveryEnding();
        List<String> names = scenario.site("a").core().decidedNames("");
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.store().decisions.wipe());
        scenario.site("a").store().full = true;
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);
        assertThat(scenario.site("a").core().view().getCustody().getRestoring()).contains("cannot save the register");
        scenario.site("a").store().full = false;
        scenario.await(scenario.site("a")::isReady);

        assertThat(sites(ALL))
                .allSatisfy(node ->
                        assertThat(node.store().decisions.byName.keySet()).containsAll(names));
    }

    @Test
    void outputThatNoJournalMentionsShowsTheJournalsOfAnEarlierReleaseToBeOld() {
        backUp();
        scenario.run(scenario.job("first"));
        for (Node node : sites(ALL)) {
            node.crash();
            node.store().decisions.wipe();
            node.replaceJournal(journalBackups.get(node));
        }
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);

        assertThat(sites(ALL)).allMatch(node -> !node.core().view().getRefusal().isEmpty());
        assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
    }

    @Test
    void soundJournalsOfAnEarlierReleaseServeAgainOnceStrayOutputIsMovedAway() {
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.store().decisions.wipe());
        StoredPart stray = StoredPart.newBuilder().setJobId("stray").build();
        sites("ab").forEach(node -> node.store().write(stray));
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);
        sites("ab").forEach(node -> node.store().loseParts());
        orderRebuild(ALL);
        scenario.pass(5 * MINUTE);

        assertThat(sites(ALL)).allMatch(Node::isCaughtUp);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ab", ALL})
    void theSitesNameThatOutputAndNeedNeitherRestartNorRebuildOnceItIsGone(String holders) {
        upgradeWithStrayOutputAt(holders);
        assertThat(sites(holders))
                .allSatisfy(node -> assertThat(node.core().registerTrouble().orElseThrow())
                        .contains("outputs/stray", "move that output away"));
        sites(holders).forEach(node -> node.store().loseParts());
        scenario.pass(MINUTE);

        assertThat(sites(ALL)).allMatch(Node::isReady);
        scenario.run(scenario.job("next"));
    }

    @Test
    void strayOutputAtOneSiteHoldsNothingUp() {
        upgradeWithStrayOutputAt("a");

        assertThat(sites(ALL)).allMatch(Node::isReady);
        assertThat(scenario.site("a").store().partsOf("stray")).isPositive();
    }

    @Test
    void aJournalStaysOldOnceAPeerHasExplainedTheOutput() {
        backUp();
        scenario.run(scenario.job("first"));
        Node site = scenario.site("a");
        sites(ALL).forEach(Node::crash);
        site.store().decisions.wipe();
        site.replaceJournal(journalBackups.get(site));
        site.start();
        scenario.pass(MINUTE);
        // It has the decision, but no mark of a's that would expose it.
        Node peer = scenario.site("b");
        SortedMap<String, ByteString> journal = peer.copyOfJournal();
        assertThat(journal.remove("register/mark/a")).isNotNull();
        peer.replaceJournal(journal);
        peer.start();
        scenario.await(() -> site.copyOfJournal().containsKey(JournalKeys.DECISIONS + Names.JOB + "first"));
        site.crash();
        site.store().loseParts();
        site.start();
        scenario.pass(MINUTE);

        assertThat(site.core().registerTrouble().orElseThrow()).contains("its journal is empty or older");
    }

    private void upgradeWithStrayOutputAt(String holders) {
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.store().decisions.wipe());
        StoredPart stray = StoredPart.newBuilder().setJobId("stray").build();
        sites(holders).forEach(node -> node.store().write(stray));
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);
    }

    @Test
    void aSiteThatWasAwayReplacesTheDecisionThatOnlyItsStoreHad() {
        Node away = bindAnewWhatOnlyOneStoreHad();
        away.start();

        assertStoreAgreesOnceReady(away);
    }

    @Test
    void itAlsoDoesIfItIsRestartedWhileItCatchesUp() {
        Node away = bindAnewWhatOnlyOneStoreHad();
        away.start();
        scenario.await(() -> away.copyOfJournal().containsKey(JournalKeys.DECISIONS + Names.JOB + "again"));
        away.crash();
        away.start();

        assertStoreAgreesOnceReady(away);
    }

    /** Returns the site that was away, still down and without its journal. */
    private Node bindAnewWhatOnlyOneStoreHad() {
        Node away = scenario.site("d");
        backUp();
        scenario.submit(scenario.job("again"));
        scenario.await(() -> away.store().decisions.byName.containsKey(Names.JOB + "again"));
        scenario.pass(700);
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.engine().forgetEverything());
        sites(ALL).forEach(node -> node.replaceJournal(new TreeMap<>()));
        // As if the others had been slower to save it.
        sites("abc").forEach(node -> node.store().decisions.replaceWith(storeBackups.get(node)));
        scenario.world.oracle().forgetAllBut(Set.of(Names.DATASET + scenario.dataset.name()));
        rebuild("abc");
        scenario.run(new FakeJob("again", "other code", scenario.dataset, List.of(4, 2)));
        return away;
    }

    private void assertStoreAgreesOnceReady(Node node) {
        scenario.await(node::isReady);
        String name = Names.JOB + "again";
        assertThat(node.store().decisions.byName.get(name).getProposal())
                .isEqualTo(node.core().decision(name).orElseThrow().getProposal());
    }

    /** With journals from the same backup as the decisions, the output is all that shows the loss. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdWhoseOutputOutlivedItsDecisionsIsNeverBoundAgain(boolean hasBackup) {
        backUp();
        FakeJob first = scenario.job("first");
        scenario.run(first);
        loseJournals(ALL);
        sites(ALL).forEach(node -> node.store().decisions.replaceWith(storeBackups.get(node)));
        if (hasBackup) {
            sites(ALL).forEach(Node::crash);
            sites(ALL).forEach(node -> node.replaceJournal(journalBackups.get(node)));
            scenario.world.oracle().forgetAllBut(Set.of(Names.DATASET + scenario.dataset.name()));
        }
        rebuild(ALL);
        scenario.submit(new FakeJob("first", "other code", scenario.dataset, List.of(4, 2)));
        scenario.pass(MINUTE);

        assertThat(sites(ALL))
                .noneMatch(node -> node.core().decision(Names.JOB + "first").isPresent());
        assertThat(scenario.site("a")
                        .core()
                        .objectionTo(Names.JOB + "first", Specification.getDefaultInstance())
                        .orElseThrow())
                .contains("take another name");
        assertThat(sites("ab")).allMatch(node -> node.store().partsOf(first.id()) == 2);
    }

    @Test
    void oldJournalsDoNotVoteWhileTheStoresThatWouldExposeThemAreAway() {
        backUp();
        runJobsOfEveryEnding();
        for (Node node : sites(ALL)) {
            node.crash();
            node.replaceJournal(journalBackups.get(node));
            node.store().failing = true;
        }
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);
        assertThat(sites(ALL)).noneMatch(Node::isCaughtUp);

        sites(ALL).forEach(node -> node.store().failing = false);
        scenario.pass(MINUTE);
        assertThat(sites(ALL)).allMatch(node -> !node.core().view().getRefusal().isEmpty());
    }

    @Test
    void aSiteWhoseStoreLooksLikeACopyRestartsBesideADarkSite() {
        Node site = scenario.site("a");
        scenario.pass(MINUTE);
        sites("ad").forEach(Node::crash);
        site.store().decisions.changeHead(head -> head.setCopied(true));
        site.start();
        scenario.pass(MINUTE);

        assertThat(site.isCaughtUp()).isTrue();
    }

    @Test
    void aSiteThatWasRolledBackWaitsForTheOnlyPeerThatHasItsVote() {
        assertThat(catchesUpAfterAVoteThatOnlyASilentPeerSaw(site -> site.replaceJournal(journalBackups.get(site))))
                .isFalse();

        scenario.site("d").start();
        scenario.await(scenario.site("a")::isReady);
    }

    @Test
    void oneThatWasOnlyRestartedDoesNot() {
        assertThat(catchesUpAfterAVoteThatOnlyASilentPeerSaw(site -> {})).isTrue();
    }

    @Test
    @ExpectedToFail(value = "it has the disks of one that was restarted", withExceptions = AssertionError.class)
    void aSiteThatWasRolledBackTogetherWithItsStoreWaitsToo() {
        assertThat(catchesUpAfterAVoteThatOnlyASilentPeerSaw(site -> {
                    site.replaceJournal(journalBackups.get(site));
                    site.store().decisions.replaceWith(storeBackups.get(site));
                }))
                .isFalse();
    }

    private boolean catchesUpAfterAVoteThatOnlyASilentPeerSaw(Consumer<Node> whileDown) {
        Node site = scenario.site("a");
        backUp();
        sites("bc").forEach(Node::crash);
        scenario.submit(scenario.job("open"));
        scenario.pass(MINUTE);
        sites("ad").forEach(Node::crash);
        whileDown.accept(site);
        sites("abc").forEach(Node::start);
        scenario.pass(MINUTE);
        return site.isCaughtUp();
    }

    @Test
    void aJobsIdStaysTakenAfterItsUnexplainedOutputIsMovedAway() {
        outputThatNoJournalMentionsShowsTheJournalsOfAnEarlierReleaseToBeOld();
        sites(ALL).forEach(node -> node.store().loseParts());
        scenario.pass(MINUTE);
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(Node::start);
        scenario.await(() -> sites(ALL).stream().allMatch(Node::isCaughtUp));

        FakeJob again = scenario.submit(scenario.job("first"));
        scenario.pass(MINUTE);

        assertThat(sites(ALL))
                .allMatch(node -> node.core().decidedNames(Names.JOB).isEmpty());
        assertThat(scenario.site("a").core().objectionTo(Names.JOB + again.id(), again.specification()))
                .hasValueSatisfying(words -> assertThat(words).contains("take another name"));
        scenario.run(scenario.job("next"));
    }

    @Test
    @ExpectedToFail(
            value = "once the output is gone, nothing shows that the journals are old",
            withExceptions = AssertionError.class)
    void oldJournalsOfAnEarlierReleaseStayRefusedWhenTheirJobsOutputIsMovedAway() {
        outputThatNoJournalMentionsShowsTheJournalsOfAnEarlierReleaseToBeOld();
        sites(ALL).forEach(node -> node.store().loseParts());
        scenario.pass(MINUTE);

        assertThat(sites(ALL)).noneMatch(Node::isCaughtUp);
    }

    @Test
    void oneLostJournalHealsByItselfEvenWhileItsStoreIsAway() {
        runJobsOfEveryEnding();
        scenario.site("a").store().failing = true;
        loseJournals("a");
        scenario.await(scenario.site("a")::isCaughtUp);
        assertThat(scenario.site("a").isReady()).isFalse();

        scenario.site("a").store().failing = false;
        scenario.await(scenario.site("a")::isReady);
    }

    @Test
    void sitesThatCannotUseTheirStoresSayWhy() {
        sites(ALL).forEach(Node::crash);
        sites(ALL).forEach(node -> node.store().failing = true);
        sites(ALL).forEach(Node::start);
        scenario.pass(MINUTE);

        assertThat(scenario.site("a").core().registerTrouble().orElseThrow()).contains("its store cannot be used (");
    }

    @Test
    void aStoreThatLosesItsDecisionsWhileTheSiteRunsGetsThemBack() {
        runJobsOfEveryEnding();
        FakeDecisionFiles files = scenario.site("a").store().decisions;
        Set<String> names = Set.copyOf(files.byName.keySet());
        files.wipe();
        scenario.pass(scenario.world.timing().scrubMillis() + MINUTE);

        assertThat(files.byName.keySet()).isEqualTo(names);
        assertThat(files.readHead().hasRegisterHead()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0,a", "2,abc"})
    void theSameHoldsForOneSiteAndForSeven(int faults, String lost) {
        scenario = new Scenario(World.Shape.of(faults, 2), Scenario.MAPS);
        scenario.run(scenario.job("first"));
        loseJournals(lost);
        scenario.pass(MINUTE);
        assertThat(sites(lost)).noneMatch(Node::isCaughtUp);

        rebuild(lost);
        scenario.run(scenario.job("next"));
    }

    /** In this seed three sites lose their journals, and the fourth withholds its custody messages from one of them. */
    @Test
    void everyRebuiltSiteBecomesReadyBesideALiar() {
        new SeededRun(720_786).withRebuild().run();
    }

    private FakeJob runJobsOfEveryEnding() {
        FakeJob first = scenario.job("first");
        scenario.run(first);
        FakeJob cancelled = scenario.submit(scenario.job("cancelled"));
        scenario.world.client().cancel(cancelled.id(), false);
        Proposal outcome = scenario.outcome(cancelled);
        assertThat(outcome.hasCancelled()).isTrue();
        scenario.run(scenario.job("removed"));
        scenario.world.client().removeOutput("removed");
        scenario.pass(5_000);
        return first;
    }

    private void backUp() {
        for (Node node : scenario.world.nodes()) {
            journalBackups.put(node, node.copyOfJournal());
            storeBackups.put(node, node.store().decisions.copy());
        }
    }

    private void loseJournals(String names) {
        sites(names).forEach(Node::crash);
        sites(names).forEach(node -> node.replaceJournal(new TreeMap<>()));
        sites(names).forEach(Node::start);
    }

    private void orderRebuild(String names) {
        orderRebuild(names, false);
    }

    private void orderRebuild(String names, boolean acceptOldStores) {
        sites(names).forEach(Node::crash);
        sites(names).forEach(node -> node.orderRebuild(acceptOldStores));
        sites(names).forEach(Node::start);
    }

    private void rebuild(String names) {
        orderRebuild(names);
        scenario.await(() -> sites(names).stream().allMatch(Node::isCaughtUp));
    }

    private List<Node> sites(String names) {
        return Stream.of(names.split("")).map(scenario::site).toList();
    }
}
