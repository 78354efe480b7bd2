package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The votes on one task, and the results that someone has said might open them. */
final class Ballot {
    /** The newest are kept: a site that was wrong for hours must be heard once it is mended. */
    static final int MAX_VOTES_PER_SITE = 4;

    /** @param batch the signed proof of the vote, unless its signer has sent too much to keep */
    record Vote(String site, ByteString seal, Optional<Signed> batch) {}

    private final BoundJob job;
    private final int task;
    private final List<Vote> votes = new ArrayList<>(2);
    private final SortedMap<String, TaskResult> candidates = new TreeMap<>();

    Ballot(BoundJob job, int task) {
        this.job = job;
        this.task = task;
    }

    /** False if the vote was known. */
    boolean add(Vote vote) {
        if (has(vote.site(), vote.seal())) {
            return false;
        }
        List<Vote> earlier = votesOf(vote.site());
        if (earlier.size() == MAX_VOTES_PER_SITE) {
            votes.remove(earlier.get(0));
        }
        return votes.add(vote);
    }

    private boolean has(String site, ByteString seal) {
        for (Vote vote : votes) {
            if (vote.site().equals(site) && vote.seal().equals(seal)) {
                return true;
            }
        }
        return false;
    }

    /** Oldest first. */
    List<Vote> votesOf(String site) {
        return votes.stream().filter(vote -> vote.site().equals(site)).toList();
    }

    /** How many votes and proposed results of the site are kept. */
    int entriesOf(String site) {
        int entries = candidates.containsKey(site) ? 1 : 0;
        for (Vote vote : votes) {
            entries += vote.site().equals(site) ? 1 : 0;
        }
        return entries;
    }

    SortedSet<String> voters() {
        SortedSet<String> voters = new TreeSet<>();
        votes.forEach(vote -> voters.add(vote.site()));
        return voters;
    }

    /** At most one vote of each site, since a site has one seal for a result and no vote is kept twice. */
    List<Vote> openedBy(TaskResult result) {
        return votes.stream()
                .filter(vote -> vote.seal().equals(job.seal(vote.site(), task, result)))
                .toList();
    }

    /** Whether it has no vote but these of its own, and no proposed result. */
    boolean holdsOnly(List<Vote> some) {
        return some.size() == votes.size() && candidates.isEmpty();
    }

    SortedSet<String> supporters(TaskResult result) {
        SortedSet<String> supporters = new TreeSet<>();
        openedBy(result).forEach(vote -> supporters.add(vote.site()));
        return supporters;
    }

    /** The sites that voted, but never for this result. */
    SortedSet<String> against(TaskResult result) {
        SortedSet<String> against = voters();
        against.removeAll(supporters(result));
        return against;
    }

    /** A reveal can arrive before the votes behind it, so each site's latest is kept. */
    void propose(String site, TaskResult result) {
        candidates.put(site, result);
    }

    List<TaskResult> candidates() {
        return List.copyOf(candidates.values());
    }

    void dropCandidates() {
        candidates.clear();
    }
}
