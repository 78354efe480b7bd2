package io.quorate.coordinator.store;

import static io.quorate.coordinator.store.TestFederation.MAPS;
import static io.quorate.coordinator.store.TestFederation.TIMING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.Signed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six stripes of three parts, one stripe for each pair of sites, so that no site has the whole output. */
class StripedCustodyTest {
    private static final List<String> OWNERS = List.of("ab", "cd", "ac", "bd", "ad", "bc");
    private static final int TASKS_IN_A_STRIPE = MAPS + 3;

    /** Gives each sender a share of 250 KB. */
    private static final long INTERMEDIATE_BYTES = 100_000_000;

    private static final int SMALL = 2_000;
    /** One stripe of such parts fits a share; two do not. */
    private static final int MEDIUM = 50_000;

    private static final int LARGE = 300_000;

    private TestFederation federation;
    private TestSite a;

    @BeforeEach
    void submit(@TempDir Path folder) throws IOException {
        federation = new TestFederation(folder);
        federation.adopt("night");
        federation.submit("job", "night", OWNERS.size());
        a = federation.site("a");
    }

    @ParameterizedTest
    @ValueSource(ints = {MEDIUM, LARGE})
    void withoutAFaultNoPartMovesEvenAfterRestarts(int partBytes) throws IOException {
        commit(partBytes);
        federation.run(TIMING.scrubMillis());
        federation.sites().forEach(TestSite::restart);
        federation.run(2 * TIMING.scrubMillis());

        assertThat(holders()).isEqualTo(OWNERS);
        assertThat(federation.recomputations()).isZero();
        assertThat(federation.sentBytes()).isLessThan(10_000);
        assertThat(federation.sites()).allMatch(site -> site.incidents.isEmpty() && isReady(site));
    }

    @Test
    void aSmallOutputGetsOneMoreCopyOfEachPart() throws IOException {
        commit(SMALL);
        federation.run(2 * TIMING.scrubMillis());
        assertThat(holders()).allMatch(sites -> sites.length() == 3);
    }

    @Test
    void aLostPartIsRecomputedFromItsOwnStripeAlone() throws IOException {
        commit(LARGE);
        Files.delete(a.files("outputs").stream()
                .filter(file -> file.getFileName().toString().matches("0*7-.*"))
                .findAny()
                .orElseThrow());
        federation.run(TIMING.scrubMillis());

        assertThat(holders()).isEqualTo(OWNERS);
        int first = 2 * TASKS_IN_A_STRIPE;
        assertThat(a.tasksRun)
                .isEqualTo(IntStream.concat(IntStream.range(first, first + MAPS), IntStream.of(first + MAPS + 1))
                        .boxed()
                        .toList());
        assertThat(federation.recomputations()).isOne();
    }

    @Test
    void aSiteThatLostItsOutputCopiesEachStripeFromItsPartner() throws IOException {
        commit(MEDIUM);
        for (Path file : a.files("outputs")) {
            Files.delete(file);
        }
        federation.run(TIMING.scrubMillis());

        assertThat(holders()).isEqualTo(OWNERS);
        assertThat(federation.recomputations()).isZero();
    }

    @Test
    void eachStripeOfALostSiteIsRecomputedOnce() throws IOException {
        commit(LARGE);
        a.up = false;
        federation.run(TIMING.scrubMillis());

        assertThat(holders()).allMatch(sites -> sites.replace("a", "").length() == 2);
        assertThat(federation.sites().stream()
                        .mapToInt(site -> site.tasksRun.size())
                        .sum())
                .isEqualTo(3 * TASKS_IN_A_STRIPE);
    }

    @Test
    void aWipedSiteIsReadyOnlyOnceItsStripesHaveTwoCopiesAgain() throws IOException {
        commit(LARGE);
        a.wipe();
        while (holders().stream().anyMatch(sites -> sites.length() < 2)) {
            assertThat(isReady(a)).isFalse();
            assertThat(federation.nowMillis).isLessThan(TIMING.scrubMillis());
            federation.run(100);
        }

        federation.run(60_000);
        assertThat(holders()).allMatch(sites -> sites.length() == 2);
        assertThat(isReady(a)).isTrue();

        // A copy that no receipt backs is doubted after a scrub period, so its stripe gets a third, and no other does.
        federation.run(3 * TIMING.scrubMillis());
        assertThat(holders().stream().map(String::length)).containsExactly(3, 2, 3, 2, 3, 2);
        assertThat(federation.sites()).allMatch(StripedCustodyTest::isReady);
    }

    @Test
    void aSiteThatSignedForStripesThatItNeverStoredIsFoundOut() throws IOException {
        Proposal.Builder outcome = compute(LARGE);
        for (Path file : a.files("outputs")) {
            Files.delete(file);
        }
        a.lie = message -> Optional.empty();
        federation.decide(outcome);
        federation.run(TIMING.scrubMillis());
        assertThat(holders()).allMatch(sites -> sites.replace("a", "").length() == 2);
    }

    @Test
    void aTakeoversWrongPartGoesAtTheCommitAndEverythingAtTheRemoval() throws IOException {
        a.storePart("job", 4, ByteString.copyFromUtf8("garbage"));
        commit(LARGE);
        assertThat(a.files("outputs")).hasSize(9);

        federation.decide(Proposal.newBuilder()
                .setName(Names.OUTPUT_REMOVAL + "job")
                .setOutputRemoval(Signed.getDefaultInstance()));
        federation.run(20_000);
        assertThat(holders()).containsOnly("");
    }

    @Test
    void theCheckBeforeAStatementLooksAtOneStripe() throws IOException {
        JobOutput output = new JobOutput(compute(SMALL).getCommitted());
        for (int stripe = 0; stripe < OWNERS.size(); stripe++) {
            Scrub check = Scrub.newBuilder()
                    .setJobId("job")
                    .setFirstPart(3 * stripe)
                    .addAllParts(output.result(stripe).getPartsList())
                    .build();
            assertThat(OutputScrub.check(a.store.outputs(), check))
                    .hasToString(OWNERS.get(stripe).contains("a") ? "{0, 1, 2}" : "{}");
        }
    }

    private static boolean isReady(TestSite site) {
        return site.custody().view().getRestoring().isEmpty();
    }

    private void commit(int partBytes) throws IOException {
        federation.decide(compute(partBytes));
        federation.run(5_000);
    }

    private Proposal.Builder compute(int partBytes) throws IOException {
        List<ByteString> parts = new ArrayList<>();
        federation.outputs.put("job", parts);
        Committed.Builder committed = Committed.newBuilder();
        for (int stripe = 0; stripe < OWNERS.size(); stripe++) {
            String[] owners = OWNERS.get(stripe).split("", 2);
            JobResult.Builder result = committed
                    .addResultsBuilder()
                    .setStripe(stripe)
                    .setIntermediateBytes(INTERMEDIATE_BYTES / OWNERS.size())
                    .addAllRoundDigests(List.of(federation.bytes(32), federation.bytes(32)));
            for (int index = 3 * stripe; index < 3 * stripe + 3; index++) {
                parts.add(federation.bytes(partBytes));
                federation.site(owners[0]).storePart("job", index, parts.get(index));
                result.addParts(federation.site(owners[1]).storePart("job", index, parts.get(index)));
            }
            ResultStatement statement = ResultStatement.newBuilder()
                    .setStripe(stripe)
                    .setStored(ByteString.copyFrom(new byte[] {0b111}))
                    .build();
            for (String owner : owners) {
                committed.addStatementsBuilder().setSigner(owner).setPayload(statement.toByteString());
            }
        }
        return Proposal.newBuilder().setName(Names.OUTCOME + "job").setCommitted(committed);
    }

    /** For each stripe, the sites on whose disks all of its parts read right. */
    private List<String> holders() throws IOException {
        List<String> holders = new ArrayList<>();
        for (int first = 0; first < 3 * OWNERS.size(); first += 3) {
            List<String> sites = federation.holdersOf("job", first);
            sites.retainAll(federation.holdersOf("job", first + 1));
            sites.retainAll(federation.holdersOf("job", first + 2));
            holders.add(String.join("", sites));
        }
        return holders;
    }
}
