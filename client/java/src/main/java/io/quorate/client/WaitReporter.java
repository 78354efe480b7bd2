package io.quorate.client;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.quorate.protocol.wire.SiteView;
import io.quorate.transport.wire.Nothing;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells the user which sites a call waits for and why: after a few seconds, and then whenever a reason changes.
 * It runs on its own thread until it is closed, so a site that is slow to explain itself delays no result.
 */
final class WaitReporter implements AutoCloseable {
    private final CountDownLatch closed = new CountDownLatch(1);
    private final String subject;
    private final Consumer<String> listener;
    private SortedMap<String, SiteFailure> reported = new TreeMap<>();

    private WaitReporter(String subject, Consumer<String> listener) {
        this.subject = subject;
        this.listener = listener;
    }

    /** @param reasons by site; called on another thread, at most once in each {@link Patience#poll} */
    static WaitReporter start(Sites sites, String subject, Supplier<SortedMap<String, SiteFailure>> reasons) {
        WaitReporter reporter = new WaitReporter(subject, sites.waitListener());
        sites.threads().execute(() -> reporter.run(sites.patience().poll().toMillis(), reasons));
        return reporter;
    }

    /** For a call that waits for the sites that have not answered it yet. */
    static WaitReporter start(Sites sites, String subject, QuorumCall<?> quorumCall, String busy) {
        return start(sites, subject, () -> reasons(sites, quorumCall, busy));
    }

    /** The same, with the progress of each site that is preparing this root. */
    static WaitReporter start(Sites sites, String subject, QuorumCall<?> quorumCall, String busy, String root) {
        return start(sites, subject, () -> reasons(sites, quorumCall, up -> withProgress(up, busy, root)));
    }

    /** All sites that have begun share the figure of the last, so that a step takes one line. */
    private static Map<String, String> withProgress(Map<String, SiteView> up, String busy, String root) {
        Map<String, Integer> begun = Maps.filterValues(
                Maps.transformValues(up, view -> view.getKept().getPreparing().getTenthsByRootOrDefault(root, 0)),
                tenths -> tenths > 0 && tenths <= 10);
        return Maps.asMap(
                up.keySet(),
                site -> begun.containsKey(site)
                        ? busy + " (" + 10 * Collections.min(begun.values()) + "% mapped)"
                        : busy);
    }

    /**
     * Why each site has not answered. A site at work is as silent as a dark one, so a plain question tells them apart.
     *
     * @param busy the words for a site that is up and has reported no trouble
     */
    static SortedMap<String, SiteFailure> reasons(Sites sites, QuorumCall<?> quorumCall, String busy) {
        return reasons(sites, quorumCall, up -> Maps.asMap(up.keySet(), site -> busy));
    }

    private static SortedMap<String, SiteFailure> reasons(
            Sites sites, QuorumCall<?> quorumCall, Function<Map<String, SiteView>, Map<String, String>> busy) {
        Set<String> asked = quorumCall.replies().missing().keySet();
        try (QuorumCall<SiteView> pings =
                sites.quorumCall(asked, site -> site.ask().describeSite(Nothing.getDefaultInstance()))) {
            Map<String, SiteView> up = pings.await(
                            Replies::allHeard, Patience.after(sites.patience().poll()))
                    .answers();
            return reasons(quorumCall.replies(), busy.apply(up));
        }
    }

    /** The same, for a caller that knows which sites are up. */
    static SortedMap<String, SiteFailure> reasons(Replies<?> replies, Set<String> up, String busy) {
        return reasons(replies, Maps.asMap(up, site -> busy));
    }

    private static SortedMap<String, SiteFailure> reasons(Replies<?> replies, Map<String, String> busyBySite) {
        SortedMap<String, SiteFailure> reasons = replies.failures();
        reasons.replaceAll((site, failure) -> busyBySite.containsKey(site) && failure.isOutOfReach()
                ? SiteFailure.other(busyBySite.get(site))
                : failure);
        return reasons;
    }

    @Override
    public synchronized void close() {
        closed.countDown();
    }

    private void run(long pauseMillis, Supplier<SortedMap<String, SiteFailure>> reasons) {
        try {
            while (!closed.await(pauseMillis, TimeUnit.MILLISECONDS)) {
                try {
                    report(reasons.get());
                } catch (QuorateException sitesChanged) {
                    // The call that waits meets that too, and tells its caller.
                }
            }
        } catch (InterruptedException clientClosed) {
            close();
        } catch (RuntimeException e) {
            // Closing the client breaks the questions that are under way.
            if (closed.getCount() > 0) {
                throw e;
            }
        }
    }

    private synchronized void report(SortedMap<String, SiteFailure> reasons) {
        if (closed.getCount() == 0 || reasons.isEmpty()) {
            return;
        }
        Set<String> done = Sets.difference(reported.keySet(), reasons.keySet());
        if (!done.isEmpty()) {
            listener.accept(subject + " no longer waits for " + Claims.name(done));
        }
        Claims.group(SiteFailure.inWords(Maps.filterEntries(reasons, each -> isNew(each.getKey(), each.getValue()))))
                .forEach((why, sites) -> listener.accept(subject + " waits for " + Claims.name(sites) + ": " + why));
        reported = reasons;
    }

    /** A broken link fails in other words from one try to the next, which is no news. */
    private boolean isNew(String site, SiteFailure reason) {
        SiteFailure before = reported.getOrDefault(site, SiteFailure.other(""));
        return !reason.equals(before) && !(reason.isOutOfReach() && before.isOutOfReach());
    }
}
