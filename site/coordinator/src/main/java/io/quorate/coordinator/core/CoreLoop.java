package io.quorate.coordinator.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Status;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.MessageLimits;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Proposal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that touches the {@link SiteCore}. Each turn hands it a batch of events and calls,
 * syncs what it wants remembered, and only then lets anything out: messages, commands and answers.
 * What arrives during one sync shares the next. All methods but {@link #run} are for other threads.
 */
public final class CoreLoop {
    private static final Logger LOG = LoggerFactory.getLogger(CoreLoop.class);

    // Long enough to share a sync among hundreds of events, short enough to keep timers punctual.
    private static final long BATCH_NANOS = MILLISECONDS.toNanos(10);

    private static final long ORIGIN_NANOS = System.nanoTime();

    /** The source of the console's and the store's calls. No client can have this name. */
    public static final String OWN_CALLS = "this site";

    private final Inbox inbox = new Inbox(System::nanoTime);
    private final List<Runnable> unsentAnswers = new ArrayList<>();
    private final Map<String, List<CompletableFuture<Boolean>>> waiters = new LinkedHashMap<>();
    private final SiteCore core;
    private final FatalOffers fatalOffers;
    private final Executor answering;
    private final Timer turns;
    private final Timer syncs;
    private volatile boolean stopping;

    /** @param answering completes the futures, so that no caller's code runs on the core thread */
    public CoreLoop(SiteCore core, FatalOffers fatalOffers, Executor answering, MeterRegistry metrics) {
        this.fatalOffers = fatalOffers;
        this.core = core;
        this.answering = answering;
        turns = Timer.builder("quorate.core.turn")
                .description("Turns of the core thread, with their syncs")
                .register(metrics);
        syncs = Timer.builder("quorate.journal.sync")
                .description("Transactions of the journal")
                .register(metrics);
        Gauge.builder("quorate.core.waiting", inbox, Inbox::size)
                .description("Events and calls that wait for the core thread")
                .register(metrics);
    }

    /** The core's clock. */
    public static long nowMillis() {
        return NANOSECONDS.toMillis(System.nanoTime() - ORIGIN_NANOS);
    }

    /** Returns after {@link #stop}. If it throws, the core knows more than the disk, and the process must end. */
    public void run(CoreShell shell) throws IOException, InterruptedException {
        while (!stopping) {
            long startNanos = System.nanoTime();
            boolean more = true;
            while (more && System.nanoTime() - startNanos < BATCH_NANOS) {
                more = inbox.runNext();
            }
            finishTurn(shell);
            long turnNanos = System.nanoTime() - startNanos;
            turns.record(Duration.ofNanos(turnNanos));
            inbox.awaitWork(MILLISECONDS.toNanos(SiteCore.TICK_MILLIS) - turnNanos);
        }
    }

    public void stop() {
        stopping = true;
    }

    /** Queues an event behind the earlier ones of its source, which holds back the next until the result completes. */
    public CompletableFuture<Void> post(Event event) {
        Runnable work = () -> core.handle(event, nowMillis());
        if (event instanceof Event.FromPeer peer) {
            return inbox.add("peer " + peer.from(), MessageLimits.heapBytes(peer.message()), work);
        }
        if (event instanceof Event.FromStore store) {
            return inbox.add("store", store.event().getSerializedSize(), work);
        }
        if (event instanceof Event.FromEngine engine) {
            return inbox.add("engine", engine.event().getSerializedSize(), work);
        }
        // The engine came or went. Its next connection must not receive a command meant for the last.
        return postAndPerform(event);
    }

    /** Queues one of the engine's events. The result completes once its effects were performed. */
    public CompletableFuture<Void> postAndPerform(Event event) {
        CompletableFuture<Void> performed = new CompletableFuture<>();
        var unused = inbox.add("engine", 0, () -> {
            core.handle(event, nowMillis());
            answerAfterSync(performed, null);
        });
        return performed;
    }

    /** Runs the function on the core thread. Its result is released once all that it could have seen is synced. */
    public <T> CompletableFuture<T> call(Function<SiteCore, T> function) {
        return call(OWN_CALLS, function);
    }

    /** The same, for a client. Each source has a lane of its own, so one that floods delays only itself. */
    public <T> CompletableFuture<T> call(String source, Function<SiteCore, T> function) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        enqueue(source, answer, 0, () -> answerAfterSync(answer, function.apply(core)));
        return answer;
    }

    /**
     * As {@link #call}, for a function that changes nothing. If it throws, the core is still sound, so only the answer
     * fails. A function given to {@code call} may have done half of a change, and so halts the site.
     */
    public <T> CompletableFuture<T> read(String source, Function<SiteCore, T> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        enqueue(source, answer, 0, () -> answerOrFail(answer, question));
        return answer;
    }

    public <T> CompletableFuture<T> read(Function<SiteCore, T> question) {
        return read(OWN_CALLS, question);
    }

    /** Like the three methods below, fails as UNAVAILABLE while the site is catching up. */
    public <T> CompletableFuture<T> callIfCaughtUp(String source, Function<SiteCore, T> function) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        enqueueIfCaughtUp(source, answer, 0, () -> answerAfterSync(answer, function.apply(core)));
        return answer;
    }

    public <T> CompletableFuture<T> readIfCaughtUp(String source, Function<SiteCore, T> question) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        enqueueIfCaughtUp(source, answer, 0, () -> answerOrFail(answer, question));
        return answer;
    }

    public CompletableFuture<SiteCore.Answer> offer(String source, Proposal proposal) {
        CompletableFuture<SiteCore.Answer> answer = new CompletableFuture<>();
        enqueueIfCaughtUp(
                source,
                answer,
                proposal.getSerializedSize(),
                () -> answerAfterSync(answer, fatalOffers.guard(source, proposal.getName(), () -> take(proposal))));
        return answer;
    }

    private SiteCore.Answer take(Proposal proposal) {
        try {
            return core.offer(proposal, nowMillis());
        } catch (SiteCore.NothingChangedException bug) {
            LOG.error("a bug has failed one offer", bug);
            return new SiteCore.NotYet("a bug kept the site from judging the request; its log has it");
        }
    }

    /** True once the name's decision is in the site's store, or false when the wait is over. Holds no thread meanwhile, and nothing once the caller has completed it. */
    public CompletableFuture<Boolean> awaitDecision(String source, String name, long waitMillis) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        enqueueIfCaughtUp(source, answer, name.length(), () -> {
            boolean stored = isStored(name);
            if (waitMillis == 0 || stored) {
                answerAfterSync(answer, stored);
            } else {
                waiters.computeIfAbsent(name, unused -> new ArrayList<>()).add(answer);
                var unused = answer.completeOnTimeout(false, waitMillis, MILLISECONDS);
            }
        });
        return answer;
    }

    private void enqueue(String source, CompletableFuture<?> answer, long bytes, Runnable work) {
        if (inbox.hasRoom("calls of " + source)) {
            var unused = inbox.add("calls of " + source, bytes, work);
        } else {
            refuse(answer, "the site has too many calls waiting");
        }
    }

    private void enqueueIfCaughtUp(String source, CompletableFuture<?> answer, long bytes, Runnable work) {
        enqueue(source, answer, bytes, () -> {
            if (core.isCaughtUp()) {
                work.run();
            } else {
                String reason = core.registerTrouble().orElseThrow();
                unsentAnswers.add(() -> refuse(answer, reason));
            }
        });
    }

    private static void refuse(CompletableFuture<?> answer, String reason) {
        answer.completeExceptionally(Status.UNAVAILABLE.withDescription(reason).asRuntimeException());
    }

    private <T> void answerOrFail(CompletableFuture<T> answer, Function<SiteCore, T> question) {
        try {
            answerAfterSync(answer, question.apply(core));
        } catch (UncheckedIOException unreadableJournal) {
            // That is a fault of this site's disk, and not of the question.
            throw unreadableJournal;
        } catch (RuntimeException | Error bug) {
            LOG.error("a bug has failed one call", bug);
            unsentAnswers.add(() -> refuse(answer, "a bug kept the site from answering; its log has it"));
        }
    }

    private <T> void answerAfterSync(CompletableFuture<T> answer, T value) {
        unsentAnswers.add(() -> answer.complete(value));
    }

    private void finishTurn(CoreShell shell) throws IOException {
        Effects effects = core.advance(nowMillis());
        if (!effects.journal().isEmpty()) {
            long startNanos = System.nanoTime();
            shell.save(effects.journal());
            syncs.record(Duration.ofNanos(System.nanoTime() - startNanos));
        }
        shell.perform(effects);
        waiters.entrySet().removeIf(entry -> answerWaiters(entry.getKey(), entry.getValue()));
        unsentAnswers.forEach(answering::execute);
        unsentAnswers.clear();
    }

    private boolean isStored(String name) {
        return core.storageOf(name) != SiteCore.Storage.UNSAVED
                && core.decision(name).isPresent();
    }

    /** True if nobody waits for the name any more. */
    private boolean answerWaiters(String name, List<CompletableFuture<Boolean>> waiting) {
        waiting.removeIf(CompletableFuture::isDone);
        boolean stored = isStored(name);
        if (stored) {
            waiting.forEach(answer -> answerAfterSync(answer, true));
        }
        return stored || waiting.isEmpty();
    }
}
