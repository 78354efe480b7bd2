package io.quorate.coordinator.store;

import static io.quorate.coordinator.store.TestFederation.TIMING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Announcements;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.StorageProof;
import io.quorate.protocol.wire.StoreEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutputCustodyTest {
    /** Gives each sender a share of 1 MB. */
    private static final long INTERMEDIATE_BYTES = 400_000_000;

    private static final int SMALL = 100_000;
    /** One such part fits a share; the whole output does not. */
    private static final int MEDIUM = 700_000;

    private static final int LARGE = 1_500_000;

    private TestFederation federation;
    private TestSite a;
    private TestSite b;

    @BeforeEach
    void submit(@TempDir Path folder) throws IOException {
        federation = new TestFederation(folder);
        federation.adopt("night");
        federation.submit("job", "night");
        a = federation.site("a");
        b = federation.site("b");
    }

    @Test
    void aSmallOutputIsCopiedOnToAThirdSiteAndNoFurther() throws IOException {
        commit(SMALL);
        federation.run(3 * TIMING.scrubMillis());
        assertThat(federation.holdersOf("job")).containsExactly("a", "b", "c");
        assertThat(federation.recomputations()).isZero();
        assertThat(federation.sentBytes()).isLessThan(2 * SMALL + 5_000);
    }

    @Test
    void textCrossesTheLinkDeflated() throws IOException {
        ByteString text = ByteString.copyFromUtf8("bank 7 owes bank 12\n".repeat(SMALL / 20));
        federation.decide(federation.compute("job", text, text, INTERMEDIATE_BYTES));
        federation.run(20_000);

        assertThat(federation.holdersOf("job")).containsExactly("a", "b", "c");
        assertThat(federation.sentBytes()).isLessThan(SMALL / 10);
    }

    @Test
    void aLargeOutputAtRestCostsOnlyItsAudits() throws IOException {
        commit(LARGE);
        long before = federation.sentBytes();
        federation.run(3 * TIMING.scrubMillis());
        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(federation.recomputations()).isZero();
        // In each period, each of the two holders sends a challenge and a proof of under 50 bytes.
        assertThat(federation.sentBytes() - before).isLessThan(3 * 2 * 2 * 50);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL, LARGE})
    void aPartThatIsCopiedOrRecomputedLeavesASignThatEarlierBackupsLack(int partBytes) throws IOException {
        commit(partBytes);
        List<Path> before = a.files("quorate-register/canary");
        rot(a);
        federation.run(TIMING.scrubMillis());

        assertThat(federation.holdersOf("job")).contains("a");
        assertThat(a.files("quorate-register/canary")).hasSize(1).isNotEqualTo(before);
    }

    @Test
    void aPartThatRottedBeforeTheCommitIsCopiedBackAndItsWreckDeleted() throws IOException {
        Proposal.Builder outcome = federation.compute("job", MEDIUM, INTERMEDIATE_BYTES);
        rot(a);
        federation.decide(outcome);
        federation.run(20_000);

        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(a.files("outputs")).hasSize(3);
        assertThat(federation.recomputations()).isZero();
    }

    @Test
    void theCheckBeforeAStatementFindsARottenPartAndDeletesNothing() throws IOException {
        Proposal.Builder outcome = federation.compute("job", SMALL, INTERMEDIATE_BYTES);
        List<Part> parts = new JobOutput(outcome.getCommitted()).parts();
        rot(a);
        Scrub firstTwo = Scrub.newBuilder()
                .setJobId("job")
                .addAllParts(parts.subList(0, 2))
                .build();

        assertThat(OutputScrub.check(a.store.outputs(), firstTwo).cardinality()).isOne();
        assertThat(a.files("outputs")).hasSize(3);
    }

    @Test
    void rotSoonAfterTheCommitIsMendedWithinOneScrubPeriod() throws IOException {
        commit(LARGE);
        rot(b);
        federation.run(TIMING.scrubMillis());

        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(federation.recomputations()).isOne();
        assertThat(b.openJobs).isEmpty();
        assertThat(federation.sentBytes()).isLessThan(10_000);
    }

    @Test
    void laterRotIsFoundByTheNextScrubAndRecomputedWhenItIsTooLargeToCopy() throws IOException {
        commit(LARGE);
        federation.run(2 * TIMING.scrubMillis());
        rot(b);
        federation.run(TIMING.scrubMillis() + 5_000);

        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(federation.recomputations()).isOne();
        assertThat(b.openJobs).isEmpty();
        assertThat(federation.sentBytes()).isLessThan(10_000);
    }

    @Test
    void aSiteIsNotReadyWhileAPartLiesOnOneDisk() throws IOException {
        commit(MEDIUM);
        a.custody().onStoreEvent(StoreEvent.newBuilder().setJobOnOneDisk("job").build(), federation.nowMillis);
        assertThat(a.custody().view().getRestoring()).contains("job job lies on one disk");
        a.custody().onStoreEvent(StoreEvent.newBuilder().setJobOnOneDisk("").build(), federation.nowMillis);
        assertThat(a.custody().view().getRestoring()).isEmpty();
    }

    @Test
    void aFailedDownloadStartsAScrubAndASpentBudgetLeadsToRecomputing() throws IOException {
        commit(MEDIUM);
        for (int loss = 0; loss < 2; loss++) {
            rot(a);
            a.custody().onStoreEvent(StoreEvent.newBuilder().setBadCopy("job").build(), federation.nowMillis);
            federation.run(20_000);
            assertThat(federation.holdersOf("job")).containsExactly("a", "b");
            assertThat(federation.recomputations()).isEqualTo(loss);
            b.restart();
        }
        assertThat(b.sentBytes).isLessThan(INTERMEDIATE_BYTES / 400);
    }

    @Test
    void aWrongRecomputationIsNotKept() throws IOException {
        commit(LARGE);
        rot(a);
        a.wrongPartsToMake = 1;
        a.restart();
        federation.run(10_000);

        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(a.recomputations).isEqualTo(2);
        assertThat(a.files("outputs")).hasSize(3);
    }

    @Test
    void aSiteThatCannotRecomputeRightLeavesItToTheNext() throws IOException {
        commit(LARGE);
        rot(a);
        a.wrongPartsToMake = 1_000;
        a.restart();
        federation.run(60_000);
        assertThat(federation.site("c").files("outputs")).hasSize(1);
        assertThat(b.custody().view().getShortOutputsList()).isEmpty();
    }

    @Test
    void aWipedHolderIsReplacedByASiteThatStillHasTheInput() throws IOException {
        commit(LARGE);
        a.wipe();
        federation.run(60_000);

        assertThat(federation.fewestCopies("job")).isEqualTo(2);
        assertThat(federation.recomputations()).isOne();
        assertThat(b.sentBytes).isLessThan(10_000 + b.custody().view().getBlobBytesSent());
        assertThat(a.store.blobs().isIntact(Digests.sha256(federation.code))).isTrue();
    }

    @Test
    void aHolderIsReplacedOnlyOnceItHasStayedSilent() throws IOException {
        commit(LARGE);
        a.up = false;
        federation.run(100_000);
        assertThat(federation.recomputations()).isZero();

        federation.run(60_000);
        assertThat(federation.holdersOf("job")).containsExactly("a", "b", "c");
        assertThat(federation.recomputations()).isOne();
    }

    @Test
    void outputWhoseInputIsGoneIsCopiedBeyondTheBudgetAndSurvivesOneWipeAfterAnother() throws IOException {
        commit(LARGE);
        federation.remove("night");
        for (TestSite site : federation.sites()) {
            site.wipe();
            federation.run(60_000);
            assertThat(federation.fewestCopies("job")).isGreaterThanOrEqualTo(2);
        }
        assertThat(federation.recomputations()).isZero();
    }

    @Test
    void aWipedSiteThatSignedNothingDoesNotTakeTheSignersCopiesOnTrust() throws IOException {
        commit(LARGE);
        a.wipe();
        federation.run(20_000);
        assertThat(federation.holdersOf("job")).containsExactly("b", "c");

        TestSite c = federation.site("c");
        a.up = false;
        c.wipe();
        while (federation.fewestCopies("job") < 2) {
            assertThat(c.custody().view().getRestoring()).contains("job job");
            assertThat(federation.nowMillis).isLessThan(TIMING.scrubMillis());
            federation.run(500);
        }
        federation.run(2_000);
        assertThat(c.custody().view().getRestoring()).isEmpty();
    }

    @Test
    void aSiteThatLostNothingIsReadyAfterARestartThoughAHolderIsDown() throws IOException {
        commit(LARGE);
        a.up = false;
        for (TestSite site : List.of(b, federation.site("d"))) {
            site.restart();
            assertThat(site.custody().view().getRestoring()).contains("checking");
            federation.run(5_000);
            assertThat(site.custody().view().getRestoring()).isEmpty();
        }
    }

    @Test
    void outputThatNobodyCanRestoreIsReportedAndKeepsTheSiteUnready() throws IOException {
        commit(LARGE);
        federation.remove("night");
        federation.run(20_000);
        a.wipe();
        b.wipe();
        federation.run(10_000);
        assertThat(a.custody().view().getRestoring()).contains("too few copies");
        assertThat(a.custody().view().getGivenUpList())
                .singleElement()
                .asString()
                .contains("job job is lost");
    }

    @Test
    void aPartThatNobodySendsIsRecomputedFromARemovedDatasetThatIsStillThere() throws IOException {
        commit(LARGE);
        federation.remove("night");
        b.lie = message -> Optional.empty();
        a.wipe();
        federation.run(4 * TIMING.scrubMillis());

        assertThat(federation.fewestCopies("job")).isGreaterThanOrEqualTo(2);
        assertThat(a.custody().view().getRestoring()).isEmpty();
    }

    @Test
    void aRestorationThatMakesNoProgressIsReportedAndKeepsTheSiteUnready() throws IOException {
        commit(LARGE);
        federation.remove("night");
        federation.run(20_000);
        b.lie = message -> Optional.empty();
        a.wipe();
        federation.run(2 * TIMING.scrubMillis());
        assertThat(a.custody().view().getRestoring()).contains("too few copies");

        federation.run(2 * TIMING.scrubMillis());
        assertThat(a.custody().view().getRestoring()).contains("too few copies");
        assertThat(a.custody().view().getGivenUpList())
                .singleElement()
                .asString()
                .contains("nobody restores");
    }

    @Test
    void sitesThatStartOnOneLossTogetherLeaveItToOneOfThem() throws IOException {
        int partBytes = 40_000_000;
        commit(partBytes);
        federation.remove("night");
        a.wipe();
        federation.run(20_000);

        assertThat(federation.holdersOf("job")).containsExactly("a", "b");
        assertThat(b.sentBytes).isLessThan(3L * partBytes);
    }

    @Test
    void aPeerThatClaimsToHaveLostEverythingCannotCallForARescue() throws IOException {
        commit(LARGE);
        a.lie = message -> Optional.empty();
        Announcements.Builder lie = Announcements.newBuilder();
        lie.addItemsBuilder().setName(Names.OUTCOME + "job");
        lie.addItemsBuilder().setName(Names.DATASET + "night");
        for (String victim : List.of("b", "c", "d")) {
            federation.send(
                    "a",
                    victim,
                    CustodyMessage.newBuilder().setAnnouncements(lie).build());
        }
        for (int round = 0; round < 40; round++) {
            for (String victim : List.of("b", "c", "d")) {
                Fetch.Builder fetch =
                        Fetch.newBuilder().setJobId("job").setPart(0).setOffsetBytes(round % 2 * 1_200_000L);
                federation.send(
                        "a", victim, CustodyMessage.newBuilder().setFetch(fetch).build());
            }
            federation.run(TIMING.scrubMillis() / 10);
        }
        assertThat(federation.sites()).allMatch(site -> site.sentBytes < INTERMEDIATE_BYTES / 400);
        assertThat(b.custody().view().getRescueBytesSent()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatFalselyClaimsACopyOrARestorationOnlyDelaysIt(boolean claimsCopy) throws IOException {
        commit(LARGE);
        federation.site("c").lie = message -> Optional.empty();
        federation.site("c").wrongPartsToMake = 1_000;
        Announcements.Builder lie = Announcements.newBuilder();
        lie.addItemsBuilder()
                .setName(Names.OUTCOME + "job")
                .setRestoring(!claimsCopy)
                .setStoredParts(ByteString.copyFrom(new byte[] {(byte) (claimsCopy ? 0b111 : 0)}));
        federation.send(
                "c", "d", CustodyMessage.newBuilder().setAnnouncements(lie).build());
        a.up = false;
        federation.run(TIMING.scrubMillis());
        assertThat(federation.holdersOf("job")).doesNotContain("d");

        federation.run(TIMING.scrubMillis() / 2);
        assertThat(federation.holdersOf("job")).contains("d");
    }

    @Test
    void aSignerThatCannotProveItsCopyIsNotCountedThoughItNeverAdmitsALoss() throws IOException {
        Proposal.Builder outcome = federation.compute("job", LARGE, INTERMEDIATE_BYTES);
        a.store.outputs().deleteAll("job");
        a.wrongPartsToMake = 1_000;
        StorageProof.Builder guess =
                StorageProof.newBuilder().setJobId("job").setDigest(federation.bytes(Digests.BYTES));
        a.lie = message ->
                Optional.of(CustodyMessage.newBuilder().setProof(guess).build());
        federation.decide(outcome);
        federation.run(60_000);

        assertThat(federation.holdersOf("job")).containsExactly("b", "c");
        assertThat(b.incidents).anyMatch(text -> text.contains("got no proof from site a"));
    }

    @Test
    void aHolderThatAccusesEveryoneCausesOneMoreCopyAndNoRescue() throws IOException {
        commit(LARGE);
        Announcements.Builder lie = Announcements.newBuilder();
        lie.addItemsBuilder()
                .setName(Names.OUTCOME + "job")
                .setStoredParts(ByteString.copyFrom(new byte[] {0b111}))
                .addAllAccused(List.of("b", "c", "d"));
        for (String victim : List.of("b", "c", "d")) {
            federation.send(
                    "a",
                    victim,
                    CustodyMessage.newBuilder().setAnnouncements(lie).build());
        }
        federation.run(3 * TIMING.scrubMillis());

        assertThat(federation.holdersOf("job")).containsExactly("a", "b", "c");
        assertThat(federation.sentBytes()).isLessThan(10_000);
    }

    @Test
    void aCopyFromALiarIsDiscardedAndTakenFromTheOtherHolder() throws IOException {
        a.lie = TestFederation::garble;
        commit(SMALL);
        assertThat(federation.holdersOf("job")).contains("c");
        assertThat(federation.site("c").files("outputs")).hasSize(3);
        assertThat(federation.site("c").files("drafts")).isEmpty();
    }

    @Test
    void aSiteWhoseDiskRefusesWritesClaimsNothingAndRecoversWithIt() throws IOException {
        TestSite c = federation.site("c");
        Files.delete(c.folder.resolve("drafts"));
        Files.createFile(c.folder.resolve("drafts"));
        commit(SMALL / 10);
        a.up = false;
        federation.site("d").up = false;
        federation.remove("night");
        federation.run(200_000);
        assertThat(b.custody().view().getShortOutputs(0).getCopies()).isOne();

        Files.delete(c.folder.resolve("drafts"));
        federation.run(TIMING.scrubMillis());
        assertThat(federation.holdersOf("job")).contains("c");
        assertThat(b.custody().view().getShortOutputsList()).isEmpty();
    }

    @Test
    void partsThatNoReceiptNamesAreDeletedEvenIfTheyComeLateButGoodOnesStayAndCount() throws IOException {
        Proposal.Builder outcome = federation.compute("job", LARGE, INTERMEDIATE_BYTES);
        TestSite d = federation.site("d");
        a.storePart("job", 0, ByteString.copyFromUtf8("outvoted"));
        federation.decide(outcome);
        for (int index = 0; index < 3; index++) {
            d.storePart("job", index, federation.outputs.get("job").get(index));
        }
        d.storePart("job", 1, ByteString.copyFromUtf8("late and wrong"));
        federation.run(20_000);
        assertThat(a.files("outputs")).hasSize(3);
        assertThat(d.files("outputs")).hasSize(3);

        a.up = false;
        federation.run(200_000);
        assertThat(federation.holdersOf("job")).containsExactly("a", "b", "d");
        assertThat(federation.recomputations()).isZero();
    }

    @Test
    void theCopiesAreReadAgainBeforeTheirInputIsDeleted() throws IOException {
        commit(LARGE);
        federation.run(TIMING.scrubMillis());
        a.store.outputs().deleteAll("job");

        federation.remove("night");
        federation.run(120_000);

        assertThat(federation.fewestCopies("job")).isGreaterThan(1);
    }

    @Test
    void aCancelledJobLeavesNoParts() throws IOException {
        federation.compute("job", SMALL, INTERMEDIATE_BYTES);
        federation.cancel("job");
        assertThat(a.files("outputs")).isEmpty();
    }

    private void commit(int partBytes) throws IOException {
        federation.decide(federation.compute("job", partBytes, INTERMEDIATE_BYTES));
        federation.run(20_000);
    }

    private static void rot(TestSite site) throws IOException {
        TestSite.flipBit(site.files("outputs").get(0), 17);
    }
}
