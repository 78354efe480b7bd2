package io.quorate.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.delivery.NightCounts;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.transport.Channels;
import io.quorate.transport.EpochPages;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings the operator's approval to the core, and finds out when the epoch has ended: from the core, or from a peer that has gone ahead. */
final class EpochWatch {
    private static final Logger LOG = LoggerFactory.getLogger(EpochWatch.class);
    private static final long ANSWER_SECONDS = 15;

    private static final long COUNT_MILLIS = 5_000;

    private record Count(PlanApproval approval, long atMillis) {}

    private record News(Optional<EpochEnd> end, Set<String> peersAhead, Optional<PlanApproval> pending) {}

    private final SiteConfiguration site;
    private final CoreLoop loop;
    private final NightCounts seals;
    private final Supplier<FederationFile> inForce;
    private final Executor threads;
    private final Consumer<FederationFile> enter;

    /** One question at a time for each peer, so that a liar holds up only its own. */
    private final Set<String> asked = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean isCounting = new AtomicBoolean();
    private volatile Optional<Count> count = Optional.empty();
    private boolean hasLeft;
    private String loggedProblem = "";

    /** @param enter is given the next epoch's file, if that lists this site */
    EpochWatch(
            SiteConfiguration site,
            CoreLoop loop,
            NightCounts seals,
            Supplier<FederationFile> inForce,
            Executor threads,
            Consumer<FederationFile> enter) {
        this.site = site;
        this.loop = loop;
        this.seals = seals;
        this.inForce = inForce;
        this.threads = threads;
        this.enter = enter;
    }

    /** Does not block. */
    void look() {
        Optional<EpochPlan> plan = readApproval()
                .filter(wanted -> wanted.getEpoch() > inForce.get().federation().epoch());
        Event.FromOperator approval = new Event.FromOperator(plan);
        var unused = loop.call(core -> {
                    core.handle(approval, CoreLoop.nowMillis());
                    return new News(
                            core.epochEnd(),
                            core.takePeersAhead(),
                            core.planStanding().pending());
                })
                .thenAccept(news -> {
                    news.pending().ifPresent(this::countIfDue);
                    news.end()
                            .ifPresent(end -> threads.execute(
                                    () -> inForce.get().after(end).ifPresent(this::ended)));
                    site.peers().stream()
                            .filter(peer -> news.peersAhead().contains(peer.name()) && asked.add(peer.name()))
                            .forEach(peer -> threads.execute(() -> ask(peer)));
                });
    }

    private void countIfDue(PlanApproval approval) {
        boolean isRecent = count.filter(last ->
                        last.approval().equals(approval) && CoreLoop.nowMillis() - last.atMillis() < COUNT_MILLIS)
                .isPresent();
        if (!isRecent && isCounting.compareAndSet(false, true)) {
            threads.execute(() -> countFor(approval));
        }
    }

    private void countFor(PlanApproval approval) {
        Optional<String> obstacle = Optional.of("it cannot count its sealed files");
        try {
            obstacle = seals.whyNotToApprove(approval.getPlan());
        } catch (IOException | UncheckedIOException | CompletionException failure) {
            LOG.debug("could not count the sealed files: {}", failure.toString());
        } finally {
            var unused = loop.post(new Event.SealsCounted(approval, obstacle));
            count = Optional.of(new Count(approval, CoreLoop.nowMillis()));
            isCounting.set(false);
        }
    }

    private Optional<EpochPlan> readApproval() {
        try {
            return ApprovedPlan.read(site.state());
        } catch (IOException problem) {
            if (!loggedProblem.equals(problem.toString())) {
                loggedProblem = problem.toString();
                LOG.warn("the operator's approval cannot be read, and counts as none: {}", loggedProblem);
            }
            return Optional.empty();
        }
    }

    private void ask(SiteEntry peer) {
        ManagedChannel channel = Channels.toSite(site.identity(), peer);
        try {
            EpochPages.follow(
                            inForce.get(),
                            request -> PeerServiceGrpc.newBlockingStub(channel)
                                    .withDeadlineAfter(ANSWER_SECONDS, SECONDS)
                                    .showEpochEnd(request))
                    .ifPresent(this::ended);
        } catch (StatusRuntimeException trouble) {
            LOG.debug("site {} has not shown how the epoch ended: {}", peer.name(), trouble.getStatus());
        } finally {
            channel.shutdownNow();
            asked.remove(peer.name());
        }
    }

    /** A site that has left runs on, since its peers may still need the last decisions from it. */
    private synchronized void ended(FederationFile next) {
        if (next.federation().siteKeys().containsKey(site.name())) {
            enter.accept(next);
        } else if (!hasLeft) {
            hasLeft = true;
            LOG.info(
                    "site {} has left the federation; stop it once `quorate sites` shows the others ready",
                    site.name());
        }
    }
}
