package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The votes and pledges on one task, and the results that someone has said might open them. */
final class Ballot {
    /** The newest are kept: a site that was wrong for hours must be heard once it is mended. */
    static final int MAX_VOTES_PER_SITE = 4;

    /** @param batch the signed proof of the vote, unless its signer has sent too much to keep */
    record Vote(String site, ByteString seal, Optional<Signed> batch) {}

    private final BoundJob job;
    private final int task;
    private final List<Vote> votes = new ArrayList<>(2);

    /** Immutable, since a map of one entry then takes a quarter of the memory. */
    private Map<String, TaskResult> candidates = Map.of();

    private Pledges pledges = new Pledges();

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

    /** Leaves the site its newest vote and its newest pledge. */
    void dropOlderResultsOf(String site) {
        votes.removeAll(allButLast(votesOf(site)));
        pledges.all().removeAll(allButLast(pledges.of(site)));
    }

    private static <T> List<T> allButLast(List<T> list) {
        return list.subList(0, Math.max(0, list.size() - 1));
    }

    Pledges pledges() {
        return pledges;
    }

    void dropPledges() {
        pledges = new Pledges();
    }

    /** How many votes, pledges and proposed results of the site are kept. */
    int entriesOf(String site) {
        int entries = (candidates.containsKey(site) ? 1 : 0) + pledges.of(site).size();
        for (Vote vote : votes) {
            entries += vote.site().equals(site) ? 1 : 0;
        }
        return entries;
    }

    /** The sites that have pledged or voted. */
    SortedSet<String> participants() {
        SortedSet<String> sites = comparable();
        pledges.all().forEach(pledge -> sites.add(pledge.site()));
        return sites;
    }

    /** The sites whose result this site can compare with its own: they have voted, or opened a pledge. */
    SortedSet<String> comparable() {
        SortedSet<String> sites = new TreeSet<>();
        votes.forEach(vote -> sites.add(vote.site()));
        pledges.all().stream().filter(Pledges.Entry::isOpened).forEach(pledge -> sites.add(pledge.site()));
        return sites;
    }

    /** How many different results the site is known to have had, at least. */
    int resultsOf(String site) {
        return Math.max(votesOf(site).size(), pledges.of(site).size());
    }

    /** The site's seals and pledges. */
    List<ByteString> digestsOf(String site) {
        return Stream.concat(
                        votesOf(site).stream().map(Vote::seal),
                        pledges.of(site).stream().map(Pledges.Entry::digest))
                .toList();
    }

    /** Those of the site's seals and opened pledges that are for this result. */
    List<ByteString> matchesOf(String site, TaskResult result) {
        return compare(site, result, true);
    }

    /** Whether the site has a seal or an opened pledge that is not for this result. */
    boolean contradicts(String site, TaskResult result) {
        return !compare(site, result, false).isEmpty();
    }

    private List<ByteString> compare(String site, TaskResult result, boolean equal) {
        ByteString seal = job.seal(site, task, result);
        List<ByteString> found = new ArrayList<>(2);
        for (Vote vote : votes) {
            if (vote.site().equals(site) && vote.seal().equals(seal) == equal) {
                found.add(vote.seal());
            }
        }
        for (Pledges.Entry pledge : pledges.of(site)) {
            if (pledge.isOpened() && pledge.digest().equals(Digests.pledge(pledge.nonce(), seal)) == equal) {
                found.add(pledge.digest());
            }
        }
        return found;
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

    /** The sites that voted or opened a pledge for this result. */
    SortedSet<String> holdersOf(TaskResult result) {
        SortedSet<String> holders = comparable();
        holders.removeAll(against(result));
        return holders;
    }

    /** The sites that voted or opened a pledge, but never for this result. */
    SortedSet<String> against(TaskResult result) {
        SortedSet<String> against = comparable();
        against.removeIf(site -> !matchesOf(site, result).isEmpty());
        return against;
    }

    /** A reveal can arrive before the votes behind it, so each site's latest is kept. */
    void propose(String site, TaskResult result) {
        Map<String, TaskResult> next = new TreeMap<>(candidates);
        next.put(site, result);
        candidates = Map.copyOf(next);
    }

    List<TaskResult> candidates() {
        return List.copyOf(new TreeMap<>(candidates).values());
    }

    void dropCandidates() {
        candidates = Map.of();
    }
}
