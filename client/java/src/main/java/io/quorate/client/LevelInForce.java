package io.quorate.client;

import com.google.common.collect.Iterables;
import io.grpc.Deadline;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.wire.SiteView;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;

/**
 * Whether this release's own level of the wire is in force. Until it is, any site may run the former release, and a job gets
 * nothing that such a site lacks.
 */
record LevelInForce(Sites sites, QuorumCall<SiteView> views, Deadline deadline) {
    private static final int MOST_NAMES_SHOWN = 5;

    /** It may wait for the sites. False if too few answer. */
    boolean isNewest() {
        if (!isShownBy(views.replies())) {
            views.await(
                    so -> isShownBy(so) || so.allHeard() || so.answers().size() >= sites.allButFaulty(),
                    Patience.after(sites.patience().answer()).minimum(deadline));
        }
        return isShownBy(
                views.await(so -> isShownBy(so) || so.allHeard(), views.grace().minimum(deadline)));
    }

    /** Sites of the former release would agree that such a job fails, which would spend its ID. */
    void requireApiOf(List<Path> jars, String subject) {
        if (isShownBy(views.replies())) {
            return;
        }
        int oldest = Levels.CURRENT.oldest();
        SortedSet<String> newer =
                NewerApi.usedBy(jars, ApiListing.linesOf(oldest).orElseThrow());
        if (newer.isEmpty() || isNewest()) {
            return;
        }
        if (views.replies().answers().size() < sites.allButFaulty()) {
            throw views.replies().shortfall(subject, sites.allButFaulty(), sites.federation());
        }
        throw QuorateException.refused(subject + " is refused: its code uses "
                + String.join(", ", Iterables.limit(newer, MOST_NAMES_SHOWN)) + ", which the job API lacks at level "
                + oldest + " of the wire. Repeat this once `quorate sites` shows level " + Levels.CURRENT.newest()
                + ", or build the job with the sites' release");
    }

    /** Of f+1 sites one is correct, and the level never falls. */
    private boolean isShownBy(Replies<SiteView> replies) {
        long claimed = Claims.reachedBy(
                replies.answers().values().stream()
                        .map(view -> (long) view.getLevel().getInForce()),
                sites.federation().witnesses());
        return Math.max(claimed, sites.leastLevel()) >= Levels.CURRENT.newest();
    }
}
