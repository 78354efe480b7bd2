package io.quorate.protocol.custody;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.wire.RestingOutput;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Who holds which part of one committed job, as far as this site knows, and what follows for it.
 *
 * <p>A signer of the receipt is believed until another holder accuses it of failing an {@link Audit}.
 * Any other site's claim to hold a part is believed at first, and doubted in the long run.
 */
final class Copies {
    private final CustodyContext site;
    private final BoundJob job;
    private final FormerProtocol formerProtocol;
    private final int parts;
    private final Predicate<String> isGone;
    private final Map<String, BitSet> signed = new HashMap<>();
    private final Map<String, BitSet> stored = new HashMap<>();
    private final Set<String> restoring = new HashSet<>();
    private final Set<String> unable = new HashSet<>();
    private final Set<String> missingCopies = new HashSet<>();
    private final Map<String, Set<String>> accusations = new HashMap<>();
    private final List<String> sites;
    private final int partsInEachStripe;

    /** For each stripe: the sites that signed for it come first, then the others in the stripe's order. */
    private final List<List<String>> rankings = new ArrayList<>();

    Copies(CustodyContext site, BoundJob job, JobOutput output, Predicate<String> isGone) {
        this.site = site;
        this.job = job;
        this.formerProtocol = new FormerProtocol(site, job.id());
        this.parts = output.parts().size();
        this.isGone = isGone;
        site.federation().sites().forEach(each -> signed.put(each, new BitSet()));
        signed.putAll(Maps.filterKeys(output.holders(), site.federation().siteKeys()::containsKey));
        stored.putAll(signed);
        sites = site.federation().sites();
        partsInEachStripe = parts / output.stripes();
        for (int stripe = 0; stripe < output.stripes(); stripe++) {
            int first = stripe * partsInEachStripe;
            List<String> ranking = new ArrayList<>(job.orders().order(stripe));
            // The job may be of an earlier epoch.
            ranking.retainAll(sites);
            sites.stream().filter(each -> !ranking.contains(each)).forEach(ranking::add);
            ranking.sort(Comparator.comparing(each ->
                    signed.get(each).get(first, first + partsInEachStripe).isEmpty()));
            rankings.add(ranking);
        }
    }

    void rest(RestingOutput.Builder resting) {
        for (String each : site.federation().sites()) {
            RestingOutput.Holder.Builder holder = resting.addHoldersBuilder()
                    .setRestoring(restoring.contains(each))
                    .setCannotRecompute(unable.contains(each))
                    .setMissesCopies(missesCopies(each))
                    .setFormerProtocol(formerProtocol.isClaimedBy(each))
                    .addAllAccused(accusations.getOrDefault(each, Set.of()));
            if (!stored.get(each).equals(signed.get(each))) {
                holder.setStoredParts(ByteString.copyFrom(stored.get(each).toByteArray()));
            }
        }
    }

    void wake(RestingOutput resting) {
        Iterator<RestingOutput.Holder> holders = resting.getHoldersList().iterator();
        for (String each : site.federation().sites()) {
            RestingOutput.Holder holder = holders.next();
            set(
                    each,
                    holder.hasStoredParts() ? partsIn(holder.getStoredParts()) : signed.get(each),
                    holder.getRestoring());
            setUnable(each, holder.getCannotRecompute());
            setMissesCopies(each, holder.getMissesCopies());
            formerProtocol.hear(each, holder.getFormerProtocol());
            setAccused(each, holder.getAccusedList());
        }
    }

    FormerProtocol formerProtocol() {
        return formerProtocol;
    }

    /** Whether no site can be counted on to recompute a part of this job, so that a lost one is copied whatever that costs. */
    boolean mustBeCopied() {
        return job.hasRemovedInput() || formerProtocol.isKnown();
    }

    static String describe(BitSet parts) {
        int others = parts.cardinality() - 1;
        return "part " + parts.nextSetBit(0) + (others > 0 ? " and " + others + " more" : "");
    }

    BitSet partsIn(ByteString bits) {
        return BitSet.valueOf(bits.substring(0, Math.min(bits.size(), parts / Byte.SIZE + 1))
                        .toByteArray())
                .get(0, parts);
    }

    int stripeOf(int part) {
        return part / partsInEachStripe;
    }

    BitSet own() {
        return (BitSet) stored.get(site.self()).clone();
    }

    boolean holds(String holder, int part) {
        return stored.get(holder).get(part);
    }

    boolean hasSigned(int part) {
        return signed.get(site.self()).get(part);
    }

    BitSet signedHere() {
        return (BitSet) signed.get(site.self()).clone();
    }

    /** Whether the peer has been silent for so long, or is leaving, so that its copies are not counted. */
    boolean isGone(String peer) {
        return isGone.test(peer);
    }

    boolean isAsSigned() {
        return stored.get(site.self()).equals(signed.get(site.self()));
    }

    /** Returns whether this is news. */
    boolean set(String holder, BitSet held, boolean isRestoring) {
        boolean partsChanged = !held.equals(stored.put(holder, held));
        boolean promiseChanged = isRestoring ? restoring.add(holder) : restoring.remove(holder);
        return partsChanged || promiseChanged;
    }

    /** A site's word that it cannot recompute counts for itself alone. Returns whether this is news. */
    boolean setUnable(String each, boolean isUnable) {
        return isUnable ? unable.add(each) : unable.remove(each);
    }

    /** Returns whether this is news. */
    boolean setMissesCopies(String each, boolean isMissing) {
        return isMissing ? missingCopies.add(each) : missingCopies.remove(each);
    }

    boolean missesCopies(String each) {
        return missingCopies.contains(each);
    }

    /**
     * Whether it falls to this site to add a copy, since a change of the sites waits for one somewhere. A liar may have told
     * each site something else, and only 2f+1 holders are enough whatever it says.
     */
    boolean isMissed(int part) {
        return site.plan().isPresent()
                && !missingCopies.isEmpty()
                && count(part) + count(ahead(part), each -> !holds(each, part))
                        < needed() + site.federation().faults();
    }

    boolean isUnable(String each) {
        return unable.contains(each);
    }

    /** Returns whether this is news. */
    boolean setAccused(String accuser, List<String> names) {
        Set<String> accused = new HashSet<>(names);
        accused.retainAll(signed.keySet());
        return !accused.equals(Objects.requireNonNullElse(accusations.put(accuser, accused), Set.of()));
    }

    /** The peers that signed for some part, if this site did too. */
    List<String> fellowSigners() {
        return site.peers().stream()
                .filter(peer -> signed.get(peer).intersects(signed.get(site.self())))
                .toList();
    }

    BitSet sharedWith(String peer) {
        BitSet shared = own();
        shared.and(stored.get(peer));
        return shared;
    }

    List<String> sources(int part) {
        List<String> sources = new ArrayList<>(
                site.peers().stream().filter(peer -> holds(peer, part)).toList());
        Collections.rotate(sources, part);
        return sources;
    }

    /** The most that any one peer would have to send, if each part's live holders shared its cost. */
    long heaviestLoad(BitSet wanted, IntToLongFunction cost) {
        Map<String, Long> loads = new HashMap<>();
        for (int part : wanted.stream().toArray()) {
            if (count(part) == 0) {
                return Long.MAX_VALUE;
            }
            long share = cost.applyAsLong(part) / count(part);
            sources(part).stream().filter(isGone.negate()).forEach(peer -> loads.merge(peer, share, Long::sum));
        }
        return loads.values().stream().max(Long::compare).orElse(0L);
    }

    /** Either the accused or its accuser is faulty, so accusations take away f copies at most. */
    int count(int part) {
        return countWithout(part, each -> isAccused(each, part));
    }

    boolean isShort(int part) {
        return count(part) < needed();
    }

    /** Short, if these sites' copies are left out. An accusation of one of them takes no second copy away. */
    boolean isShortWithout(int part, Predicate<String> isLeftOut) {
        int leftOut = count(sites, each -> holds(each, part) && isLeftOut.test(each));
        return countWithout(part, each -> !isLeftOut.test(each) && isAccused(each, part)) - leftOut < needed();
    }

    boolean isUnrecoverable(int part) {
        return count(sites, each -> holds(each, part)) == 0 && count(sites, each -> hasInputFor(each, part)) == 0;
    }

    /** Short, even if every site that ranks before this one finishes what it says it is restoring. */
    boolean isUnattended(int part) {
        int promised = count(ahead(part), each -> !holds(each, part) && restoring.contains(each));
        return count(part) + promised < needed();
    }

    /** Short, if f of the claims that no receipt backs are lies. */
    boolean isDoubtful(int part) {
        Predicate<String> isUnsure =
                each -> !each.equals(site.self()) && !signed.get(each).get(part);
        return countWithout(part, isUnsure.or(each -> isAccused(each, part))) < needed();
    }

    /** Whether this site holds the part, and it would be short if f of the others only said that they do. */
    boolean restsOnTrust(int part) {
        return holds(site.self(), part) && count(part) < site.federation().correctMajority();
    }

    /** Whether it falls to this site to be one of 2f+1 holders. */
    boolean wantsSlack(int part) {
        return count(part) + count(ahead(part), each -> !holds(each, part))
                < site.federation().correctMajority();
    }

    /** How many sites that could recompute this part get their turn before this one. */
    int turn(int part) {
        return count(ahead(part), each -> couldRecompute(each, part));
    }

    boolean isBeyondRecomputing(int part) {
        return count(sites, each -> couldRecompute(each, part)) == 0;
    }

    private int needed() {
        return site.faultsToSurvive() + 1;
    }

    private int countWithout(int part, Predicate<String> isSuspect) {
        int suspects = count(sites, each -> holds(each, part) && isSuspect.test(each));
        return count(sites, each -> holds(each, part))
                - Math.min(suspects, site.federation().faults());
    }

    private boolean isAccused(String holder, int part) {
        return count(
                        sites,
                        accuser -> holds(accuser, part)
                                && accusations.getOrDefault(accuser, Set.of()).contains(holder))
                > 0;
    }

    private boolean couldRecompute(String each, int part) {
        return hasInputFor(each, part) && !isUnable(each) && !mustBeCopied();
    }

    private boolean hasInputFor(String each, int part) {
        return !holds(each, part) && !job.hasRemovedInput() && job.hasAllInputsAt(each);
    }

    private List<String> ahead(int part) {
        List<String> ranking = rankings.get(stripeOf(part));
        return ranking.subList(0, ranking.indexOf(site.self()));
    }

    private int count(List<String> among, Predicate<String> test) {
        int count = 0;
        for (String each : among) {
            count += !isGone.test(each) && test.test(each) ? 1 : 0;
        }
        return count;
    }
}
