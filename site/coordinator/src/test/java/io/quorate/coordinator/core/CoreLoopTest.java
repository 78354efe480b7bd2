package io.quorate.coordinator.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CoreLoopTest {
    private static final Event DECIDING = new Event.FromPeer("b", PeerMessage.getDefaultInstance());

    private final DecidingCore core = new DecidingCore();
    private final List<String> happened = new ArrayList<>();
    private CoreLoop loop;

    @TempDir
    Path state;

    @BeforeEach
    void start() throws IOException {
        loop = new CoreLoop(core, new FatalOffers(state.resolve("fatal")), Runnable::run, new SimpleMeterRegistry());
    }

    @Test
    void aBugInJudgingAnOfferFailsOnlyThatOffer() throws Exception {
        assertThat(offer("teller", "job/unjudged")).isInstanceOf(SiteCore.NotYet.class);
        assertThat(offer("teller", "job/sound")).isInstanceOf(SiteCore.Taken.class);
    }

    @Test
    void anOfferHaltsASiteOnlyOnceAndAClientThrice() throws Exception {
        for (String name : List.of("job/fatal-1", "job/fatal-2", "job/fatal-3")) {
            assertThat(offer("teller", "job/sound")).isInstanceOf(SiteCore.Taken.class);
            assertThatThrownBy(() -> offer("teller", name)).hasMessage("half done");
            assertThat(offer("teller", name)).isInstanceOf(SiteCore.NotYet.class);
        }
        assertThat(offer("teller", "job/fatal-4")).isInstanceOf(SiteCore.NotYet.class);
        assertThat(offer("tell", "job/sound")).isInstanceOf(SiteCore.Taken.class);
    }

    @Test
    @ExpectedToFail(value = "only a halt in the offer itself is noted", withExceptions = AssertionError.class)
    void soDoesOneWhoseBugStrikesAfterItWasTaken() {
        assertThatThrownBy(() -> offer("teller", "job/late-bug")).hasMessage("half done");

        assertThatCode(() -> offer("teller", "job/late-bug")).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "nothing can mend one entry while the site runs", withExceptions = AssertionError.class)
    void aRottenEntryOfTheJournalFailsOnlyTheQuestionThatMeetsIt() throws Exception {
        Path file = state.resolve("journal.db");
        String key = JournalKeys.HISTORY + "old";
        try (Journal journal = Journal.open(file, "a")) {
            journal.commit(List.of(new Effects.Put(key, ByteString.copyFromUtf8("first"))));
        }
        Files.writeString(file, Files.readString(file, ISO_8859_1).replace("first", "other"), ISO_8859_1);

        try (Journal journal = Journal.open(file, "a")) {
            var answer = loop.read(each -> journal.reader().get(key)).whenComplete((any, failure) -> loop.stop());

            assertThatCode(() -> loop.run(shell(false))).doesNotThrowAnyException();
            assertThat(answer).isCompletedExceptionally();
        }
    }

    /** To a site that has just started. */
    private SiteCore.Answer offer(String client, String name) throws Exception {
        start();
        var answer = loop.offer(client, Proposal.newBuilder().setName(name).build())
                .whenComplete((any, failure) -> loop.stop());
        loop.run(shell(false));
        return answer.join();
    }

    @Test
    void aBugInAQuestionFailsOnlyItsAnswer() throws Exception {
        CompletableFuture<?> first = loop.read(each -> {
            throw new StackOverflowError();
        });
        CompletableFuture<?> second = loop.readIfCaughtUp("teller", each -> {
            throw new IllegalStateException();
        });
        var next = loop.read(SiteCore::isCaughtUp).thenRun(loop::stop);
        loop.run(shell(false));

        assertThat(first).isCompletedExceptionally();
        assertThat(second).isCompletedExceptionally();
        assertThat(next).isCompleted();
    }

    @Test
    void aBugInAChangeEndsTheLoop() {
        var unused = loop.call(each -> {
            throw new IllegalStateException("half done");
        });
        assertThatThrownBy(() -> loop.run(shell(false))).hasMessage("half done");
    }

    @Test
    void nothingLeavesBeforeItIsSynced() throws Exception {
        var answered = loop.awaitDecision("teller", "job/x", 60_000).thenRun(() -> {
            happened.add("answered");
            loop.stop();
        });
        var unused = loop.post(DECIDING);
        loop.run(shell(false));

        assertThat(answered).isCompleted();
        assertThat(happened).containsExactly("synced", "sent", "answered");
    }

    @Test
    void aClientWaitsUntilTheStoreHasTheDecision() throws Exception {
        core.storeWorks = false;
        var answered = loop.awaitDecision("teller", "job/x", 60_000).thenRun(() -> {
            happened.add("answered");
            loop.stop();
        });
        var unused = loop.postAndPerform(DECIDING).thenRun(() -> {
            happened.add("stored");
            core.storeWorks = true;
        });
        loop.run(shell(false));

        assertThat(answered).isCompleted();
        assertThat(happened).containsExactly("synced", "sent", "stored", "answered");
    }

    @Test
    void aFailedSyncEndsTheLoopAndLetsNothingOut() {
        CompletableFuture<Boolean> waiter = loop.awaitDecision("teller", "job/x", 60_000);
        CompletableFuture<SiteCore.Answer> offer = loop.offer("teller", Proposal.getDefaultInstance());

        assertThatThrownBy(() -> loop.run(shell(true))).hasMessage("no space left");
        assertThat(happened).isEmpty();
        assertThat(waiter).isNotDone();
        assertThat(offer).isNotDone();
    }

    @Test
    void aSiteThatIsCatchingUpTakesNoOfferAndDeniesNoName() throws Exception {
        core.caughtUp = false;
        CompletableFuture<?> lookup = loop.awaitDecision("teller", "job/x", 0);
        CompletableFuture<?> offer = loop.offer("teller", Proposal.getDefaultInstance());
        var unused = CompletableFuture.allOf(lookup, offer).whenComplete((none, refusal) -> loop.stop());
        loop.run(shell(false));

        assertThatThrownBy(() -> lookup.getNow(null)).hasMessageContaining("UNAVAILABLE: the site is catching up");
        assertThatThrownBy(() -> offer.getNow(null)).hasMessageContaining("UNAVAILABLE: the site is catching up");
        assertThat(happened).isEmpty();
    }

    @Test
    void aPeersLaneIsFilledByWhatItsMessagesTakeInTheHeap() {
        PeerMessage.Builder swelling = PeerMessage.newBuilder();
        swelling.getHeartbeatBuilder().addAllJobs(Collections.nCopies(200_000, JobProgress.getDefaultInstance()));

        assertThat(loop.post(new Event.FromPeer("b", swelling.build()))).isNotDone();
    }

    @Test
    void aClientThatFillsItsLaneKeepsNoOtherOut() {
        List<CompletableFuture<SiteView>> flood = Stream.generate(() -> loop.call("flooder", SiteCore::view))
                .limit(20_000)
                .toList();

        assertThat(flood.get(flood.size() - 1)).isCompletedExceptionally();
        assertThat(loop.call("teller", SiteCore::view)).isNotDone();
        assertThat(loop.call(SiteCore::view)).isNotDone();
    }

    @Test
    void aWaitForAnUnboundNameEndsEmpty() throws Exception {
        var answer = loop.awaitDecision("teller", "job/x", 1).whenComplete((decision, failure) -> loop.stop());
        loop.run(shell(false));

        assertThat(answer.join()).isFalse();
    }

    private CoreShell shell(boolean diskFull) {
        return new CoreShell() {
            @Override
            public void save(List<Effects.JournalChange> changes) throws IOException {
                if (diskFull) {
                    throw new IOException("no space left");
                }
                happened.add("synced");
            }

            @Override
            public void perform(Effects effects) {
                effects.messages().forEach(message -> happened.add("sent"));
            }
        };
    }

    /** Binds every name on any event or offer, saves that, and tells a peer. */
    private static final class DecidingCore implements SiteCore {
        private final Outbox outbox = new Outbox();
        private Optional<Decision> decision = Optional.empty();
        private boolean caughtUp = true;
        private boolean storeWorks = true;
        private boolean failsNextTurn;

        @Override
        public void handle(Event event, long nowMillis) {
            decision = Optional.of(Decision.getDefaultInstance());
            outbox.save("decision", decision.get());
            outbox.send("b", PeerMessage.getDefaultInstance());
        }

        @Override
        public Effects advance(long nowMillis) {
            if (failsNextTurn) {
                failsNextTurn = false;
                throw new IllegalStateException("half done");
            }
            return outbox.take();
        }

        @Override
        public boolean isCaughtUp() {
            return caughtUp;
        }

        @Override
        public Optional<String> objectionTo(String name, Specification job) {
            return Optional.empty();
        }

        @Override
        public Answer offer(Proposal proposal, long nowMillis) {
            if (proposal.getName().equals("job/unjudged")) {
                throw new NothingChangedException(new StackOverflowError());
            }
            failsNextTurn = proposal.getName().equals("job/late-bug");
            if (proposal.getName().startsWith("job/fatal")) {
                throw new IllegalStateException("half done");
            }
            handle(DECIDING, nowMillis);
            return new Taken();
        }

        @Override
        public Optional<String> registerTrouble() {
            return isCaughtUp() ? Optional.empty() : Optional.of("the site is catching up");
        }

        @Override
        public Storage storageOf(String name) {
            return decision.isPresent() && storeWorks ? Storage.OWN_STORE : Storage.UNSAVED;
        }

        @Override
        public Optional<Decision> decision(String name) {
            return decision;
        }

        @Override
        public Optional<String> describeDoubt(String name) {
            return Optional.empty();
        }

        @Override
        public boolean hasDatasetUnder(String root) {
            return false;
        }

        @Override
        public List<String> decidedNames(String prefix) {
            return List.of();
        }

        @Override
        public Optional<JobView> jobView(String jobId, boolean withIncidents) {
            return Optional.empty();
        }

        @Override
        public Corrections.Standing standingOf(String jobId) {
            return new Corrections.Standing(List.of(), List.of(), List.of());
        }

        @Override
        public Optional<JobChart> jobChart(String jobId) {
            return Optional.empty();
        }

        @Override
        public SiteView view() {
            return SiteView.getDefaultInstance();
        }

        @Override
        public Optional<EpochEnd> epochEnd() {
            return Optional.empty();
        }

        @Override
        public PlanStanding planStanding() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> takePeersAhead() {
            return Set.of();
        }

        @Override
        public boolean release(String machine) {
            return false;
        }

        @Override
        public void blobStored(ByteString digest) {}
    }
}
