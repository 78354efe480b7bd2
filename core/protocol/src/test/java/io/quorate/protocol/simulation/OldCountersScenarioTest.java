package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.simulation.PatchedBuild.Edit;
import io.quorate.protocol.site.MessageLimits;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.PeerMessage;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The counters of a job whose outcome has only their digest. A patched build makes such outcomes, as version 3 did. */
class OldCountersScenarioTest {
    private static PatchedBuild build;

    @BeforeAll
    static void leaveTheTotalsOutOfOutcomes(@TempDir Path folder) throws IOException {
        build = new PatchedBuild(
                List.of(
                        new Edit("voting/CertificateBuilder", ".setNeedsCounters(!countersDigest.isEmpty())", ""),
                        new Edit("voting/CertificateBuilder", ".ifPresent(committed::addCounters)", ""),
                        new Edit(
                                "simulation/Oracle",
                                "auditOf(null, subject).requireRightCounters(value.getCommitted());",
                                "")),
                folder);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "theyOutliveEveryDisk",
                "soDoThoseOfStripes",
                "moreOfThemThanAJobMayHaveTodayCanBeReported",
                "aLiarsTotalsAreNotKeptAndDoNotEndTheWait",
                "aNewDiskWaitsForTheLastSiteThatMayHaveThem",
                "totalsThatWereLostBeforeKeepNoSiteWaitingBesideAMuteLiar"
            })
    void afterTheUpgrade(String name) throws ReflectiveOperationException {
        Constructor<?> constructor = build.loadClass(Cases.class.getName()).getDeclaredConstructor();
        Method method = constructor.getDeclaringClass().getDeclaredMethod(name);
        constructor.setAccessible(true);
        method.setAccessible(true);
        method.invoke(constructor.newInstance());
    }

    @Test
    @ExpectedToFail(value = "a job's totals travel in one message", withExceptions = AssertionError.class)
    void moreOfThemThanOneMessageHoldsCanBeReported() {
        assertThat(Cases.canReport(100_000)).isTrue();
    }

    static final class Cases {
        private final Scenario scenario = new Scenario();
        private FakeJob job = scenario.job("night").countingIn(task -> true);

        void theyOutliveEveryDisk() {
            upgrade("a", "b");
            replaceEveryDiskInTurn();

            assertThat(scenario.world.nodes()).allMatch(this::showsTheTotals);
        }

        void moreOfThemThanAJobMayHaveTodayCanBeReported() {
            assertThat(canReport(80_000)).isTrue();
        }

        static boolean canReport(int counters) {
            PeerMessage.Builder message = PeerMessage.newBuilder();
            message.getCustodyBuilder()
                    .getCountersReportBuilder()
                    .getCountersBuilder()
                    .addAllTotals(Collections.nCopies(counters, Counter.getDefaultInstance()));
            return MessageLimits.allow(message.build());
        }

        void soDoThoseOfStripes() {
            job = scenario.stripedJob("night", 6, List.of(2)).countingIn(task -> true);
            upgrade("a", "b", "c", "d");
            replaceEveryDiskInTurn();

            for (Node node : scenario.world.nodes()) {
                for (int stripe = 0; stripe < 6; stripe++) {
                    assertThat(scenario.view(node.site(), job)
                                    .getStripes(stripe)
                                    .getCountersList())
                            .isNotEmpty()
                            .isEqualTo(job.counterTotals(stripe));
                }
            }
        }

        void aLiarsTotalsAreNotKeptAndDoNotEndTheWait() {
            upgrade("a", "b");
            scenario.site("b").crash();
            scenario.site("a").turnByzantine().lastWord = message -> {
                PeerMessage.Builder lie = message.toBuilder();
                if (message.getCustody().hasCountersReport()) {
                    lie.getCustodyBuilder()
                            .getCountersReportBuilder()
                            .getCountersBuilder()
                            .getTotalsBuilder(0)
                            .setValue(-1);
                }
                return lie.build();
            };
            scenario.pass(60_000);
            assertThat(scenario.view("c", job).getCountersList()).isEmpty();
            assertThat(scenario.site("c").core().view().getCustody().getRestoring())
                    .contains("counters of job night");

            scenario.site("b").start();
            scenario.await(scenario.site("c")::hasRestoredOutput);
            assertThat(showsTheTotals(scenario.site("c"))).isTrue();
        }

        void aNewDiskWaitsForTheLastSiteThatMayHaveThem() {
            upgrade("a", "b");
            Liar slow = scenario.site("b").turnByzantine();
            slow.lastWord =
                    message -> message.getCustody().hasCountersReport() ? PeerMessage.getDefaultInstance() : message;
            Node a = replaceDisk("a");
            scenario.pass(600_000);
            assertThat(a.hasRestoredOutput()).isFalse();

            slow.lastWord = message -> message;
            scenario.await(a::hasRestoredOutput);
            assertThat(showsTheTotals(a)).isTrue();
        }

        void totalsThatWereLostBeforeKeepNoSiteWaitingBesideAMuteLiar() {
            upgrade();
            scenario.site("d").turnByzantine().lastWord =
                    message -> message.getCustody().hasCountersReport() ? PeerMessage.getDefaultInstance() : message;

            scenario.await(() -> scenario.world.correctNodes().stream().allMatch(Node::isReady));
        }

        /** Runs the job and restarts all sites. These then have the totals of the stripes that they signed for. */
        private void upgrade(String... keepers) {
            scenario.run(job);
            scenario.pass(60_000);
            JobOutput output = new JobOutput(scenario.outcome(job).getCommitted());
            assertThat(output.counters(0)).isEmpty();
            for (String site : keepers) {
                JobView.Builder view = scenario.view(site, job).toBuilder().clearIncidents();
                for (int stripe = 0; stripe < output.stripes(); stripe++) {
                    List<Counter> totals =
                            output.witnesses(stripe).contains(site) ? job.counterTotals(stripe) : List.of();
                    if (output.stripes() == 1) {
                        view.addAllCounters(totals);
                    } else {
                        view.getStripesBuilder(stripe).addAllCounters(totals);
                    }
                }
                Node node = scenario.site(site);
                node.crash();
                SortedMap<String, ByteString> journal = node.copyOfJournal();
                journal.put(JournalKeys.HISTORY + "view/night", view.build().toByteString());
                node.replaceJournal(journal);
            }
            scenario.world.nodes().forEach(Node::crash);
            scenario.world.nodes().forEach(Node::start);
        }

        private void replaceEveryDiskInTurn() {
            scenario.await(() -> scenario.world.nodes().stream().allMatch(Node::isReady));
            scenario.world.federation().sites().forEach(site -> scenario.await(replaceDisk(site)::isReady));
        }

        private Node replaceDisk(String site) {
            Node node = scenario.site(site);
            node.crash();
            node.replaceJournal(new TreeMap<>());
            node.start();
            return node;
        }

        private boolean showsTheTotals(Node node) {
            return scenario.view(node.site(), job).getCountersList().equals(job.counterTotals());
        }
    }
}
