package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Disclosure;
import io.quorate.protocol.wire.NonceSeed;
import io.quorate.protocol.wire.Pledge;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares this site's results with its peers', before it votes, in a way that lets no liar second an error.
 *
 * <p>A seal lets anyone test a guess at the result. So a site first sends a <em>pledge</em>, which hides the seal behind a
 * nonce, and opens it to a peer only once it holds a pledge or a vote of that peer. What it held by then is <em>blind</em>:
 * the peer made it without any way to learn the result. What comes later may be a liar's guess.
 */
final class Pledger {
    /** What the peers' pledges and votes say of one of this site's results. */
    enum Support {
        /** Fewer than f peers have it. */
        TOO_LITTLE,
        /** So many have it, but some may have learned it from this site. */
        INFORMED,
        /** The same, from another job or stripe whose result will never prove right. */
        INFORMED_FOR_GOOD,
        /** So many have it, and this site has lost the journal that would tell what they were told. */
        PERHAPS_INFORMED,
        /** f peers had it blindly. The first liar that was told of an error cannot be one of them, so it is right. */
        BLIND
    }

    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final Exposure exposure;
    private final SharedScans scans;
    private final Announcer announcer;
    private final VoteLog log;

    /** The tasks that wait for a result which another job or stripe has disclosed to prove right. */
    private final NavigableMap<Integer, Exposure.Mark> awaiting = new TreeMap<>();

    private ByteString secret;

    Pledger(
            Context context,
            BoundJob job,
            Tally tally,
            Exposure exposure,
            SharedScans scans,
            Announcer announcer,
            VoteLog log) {
        this.scans = scans;
        this.context = context;
        this.exposure = exposure;
        this.job = job;
        this.tally = tally;
        this.announcer = announcer;
        this.log = log;
    }

    /** Returns whether the pledge is new. */
    boolean pledge(int task, TaskResult result) {
        Pledges.Entry own = entryFor(task, result);
        boolean isNew = tally.addPledge(task, own);
        if (isNew) {
            Pledge pledge = toWire(task, own);
            log.next().addPledges(pledge);
            announcer.pledge(pledge.toBuilder().clearNonce().build());
        }
        return isNew;
    }

    /**
     * Opens the pledge to each peer that has said something new on the task. When two sites have both erred and run a task
     * again, the quicker thus waits for the other's new pledge, which is then blind too. Returns whether it opened any.
     *
     * @param isSure the site votes for the result, so there is nothing left to hide
     */
    boolean open(int task, TaskResult result, boolean isSure) {
        Ballot ballot = tally.ballot(task);
        Pledges.Entry own = entryFor(task, result);
        boolean hasOpened = false;
        for (String peer : ballot.participants()) {
            if (peer.equals(context.self())
                    || ballot.pledges().disclosure(own.digest(), peer).isPresent()) {
                continue;
            }
            List<ByteString> held = ballot.digestsOf(peer);
            if (isSure || !held.stream().allMatch(digest -> ballot.pledges().hasAnswered(peer, digest))) {
                long fingerprint = Exposure.fingerprint(result);
                // A restart cannot tell which job disclosed a result first.
                boolean isShared = exposure.inAnotherJob(job.id(), fingerprint).isPresent();
                disclose(
                        task,
                        new Pledges.Disclosure(own.digest(), peer, held, disclosedElsewhere(task, peer, result)),
                        fingerprint);
                log.next()
                        .addDisclosures(Disclosure.newBuilder()
                                .setTask(job.jobTask(task))
                                .setPledge(own.digest())
                                .setPeer(peer)
                                .addAllHeld(isShared ? List.of() : held)
                                .setResult(fingerprint));
                announcer.open(peer, toWire(task, own));
                hasOpened = true;
            }
        }
        return hasOpened;
    }

    /** Takes back a disclosure from the journal. They come in their order. */
    void recall(int task, Disclosure journaled) {
        List<Exposure.Mark> earlier = scans.inOtherStripes(journaled.getTask(), journaled.getPeer());
        disclose(
                task,
                new Pledges.Disclosure(journaled.getPledge(), journaled.getPeer(), journaled.getHeldList(), earlier),
                journaled.getResult());
    }

    private void disclose(int task, Pledges.Disclosure disclosure, long fingerprint) {
        tally.disclose(task, disclosure);
        scans.disclosed(job.jobTask(task), disclosure.peer(), exposure.disclosed(job.id(), fingerprint));
    }

    private List<Exposure.Mark> disclosedElsewhere(int task, String peer, TaskResult result) {
        return Stream.concat(
                        exposure.inAnotherJob(job.id(), Exposure.fingerprint(result)).stream(),
                        scans.inOtherStripes(job.jobTask(task), peer).stream())
                .toList();
    }

    void agreed(int task, TaskResult result) {
        exposure.provedRight(result);
        scans.agreed(job.jobTask(task));
    }

    Support supportFor(int task, TaskResult result) {
        Ballot ballot = tally.ballot(task);
        ByteString own = entryFor(task, result).digest();
        int matching = 0;
        int blind = 0;
        Support informed = Support.INFORMED;
        for (String peer : ballot.participants()) {
            List<ByteString> matches = peer.equals(context.self()) ? List.of() : ballot.matchesOf(peer, result);
            if (matches.isEmpty()) {
                continue;
            }
            matching++;
            Optional<Pledges.Disclosure> disclosure = ballot.pledges().disclosure(own, peer);
            List<Exposure.Mark> doubts =
                    disclosure
                            .map(Pledges.Disclosure::earlier)
                            .orElseGet(() -> disclosedElsewhere(task, peer, result))
                            .stream()
                            .filter(mark -> !mark.isCleared())
                            .toList();
            if (doubts.stream().anyMatch(Exposure.Mark::isFinal)) {
                informed = Support.INFORMED_FOR_GOOD;
            } else if (!doubts.isEmpty()) {
                awaiting.put(task, doubts.get(0));
            } else if (disclosure.isEmpty()
                    || matches.stream().anyMatch(disclosure.get().held()::contains)) {
                blind++;
            }
        }
        int needed = context.federation().faults();
        if (matching < needed) {
            return Support.TOO_LITTLE;
        }
        if (needed > 0 && exposure.isForgotten(job.id())) {
            return Support.PERHAPS_INFORMED;
        }
        return blind >= needed ? Support.BLIND : informed;
    }

    /** The tasks whose support has changed because of another job or stripe. */
    List<Integer> takeReleased() {
        List<Integer> released = new ArrayList<>();
        awaiting.forEach((task, mark) -> {
            if (mark.isCleared() || mark.isFinal()) {
                released.add(task);
            }
        });
        released.forEach(awaiting::remove);
        return released;
    }

    /**
     * A result keeps its pledge, by which its disclosures are found. The nonce follows from the site's key, since Ed25519 has
     * no randomness. The key may have been replaced, so a pledge from the journal goes first.
     */
    private Pledges.Entry entryFor(int task, TaskResult result) {
        ByteString seal = job.seal(context.self(), task, result);
        for (Pledges.Entry own : tally.ballot(task).pledges().of(context.self())) {
            if (own.digest().equals(Digests.pledge(own.nonce(), seal))) {
                return own;
            }
        }
        if (secret == null) {
            secret = context.signer()
                    .sign(NonceSeed.newBuilder().setJobKey(job.key()).build())
                    .getSignature();
        }
        ByteString nonce = Digests.nonce(secret, seal);
        return new Pledges.Entry(context.self(), Digests.pledge(nonce, seal), nonce);
    }

    private Pledge toWire(int task, Pledges.Entry own) {
        return Pledge.newBuilder()
                .setTask(job.jobTask(task))
                .setDigest(own.digest())
                .setNonce(own.nonce())
                .build();
    }
}
