package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.RegisterMessage.Want;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Names that are bound once: one instance of Byzantine consensus for each, and the catch-up that
 * lets a site take part again after a restart. docs/internals/register.md has the rules and their reasons.
 *
 * <p>Not thread-safe; reads no clock or socket, and of the disk only the archive. Its effects go to the context's
 * outbox, and the journal's changes must be synced before the messages are sent.
 */
public final class Register {
    /** What the register asks of the site around it, also while it catches up. */
    public interface Host {
        /** {@code Invalid} is final. After {@code Needs} and {@code Waiting} the register asks again. */
        Validity judge(Proposal proposal);

        /** A hint that shortens waits. A wrong one costs only time. */
        boolean isSilent(String site);

        /** An earlier and less certain hint of the same: the site's heartbeat is overdue. */
        boolean isQuiet(String site);

        /**
         * Once for each decision that was not in the journal at the start, in no set order. It may
         * call the register.
         */
        void decided(Proposal proposal);

        /** Whether the journal has been compared with the site's store since the start. */
        boolean isStoreChecked();

        /** What the site's store counts for in a rebuild. */
        StoreVerdict storeVerdict();

        /** Whether the site's store holds every decision that the register has. */
        boolean isAllSaved();

        /** Why the files are not ready for the plan in it, which {@link Register#plan} gives. */
        Optional<String> whyNotToApprove(PlanApproval approval);

        /** What is still under way that must not cross into the next epoch. It is asked often. */
        Optional<String> whyNotToHandOver();
    }

    /** When a peer has decided, this site's own quorum is usually only moments behind. */
    private static final long NEWS_PATIENCE_MILLIS = 150;

    /**
     * How long a doubt on a name that few have voted on keeps a site from being caught up. A name
     * that clients still want gathers votes in that time; a request that only a liar has kept never does.
     */
    private static final long UNWITNESSED_DOUBT_MILLIS = 10_000;

    /** The heap that an open name takes with every site's votes, and without its values. */
    private static final int INSTANCE_BYTES = 16 << 10;

    private final RegisterContext site;
    private final Instances instances;
    private final CatchUp catchUp;
    private final Handover handover;
    private final PeerStores peerStores;
    private final SortedMap<String, Follower> followers = new TreeMap<>();
    private final Set<String> silentPeers = new HashSet<>();
    private final Deque<Proposal> untold = new ArrayDeque<>();
    private long nowMillis;
    private long votingSinceMillis = Long.MAX_VALUE;
    private boolean hasNews;
    private boolean isTelling;
    private boolean isCaughtUp;

    /** Reads the journal's keys under "register/". Calls nothing on the host, and sends nothing. */
    public Register(Context context, Host host, Recovered found, long nowMillis) {
        this.nowMillis = nowMillis;
        Recovered journal = Inheritance.enterEpoch(context, found);
        DecisionLog log = new DecisionLog(context);
        site = new RegisterContext(
                context,
                host,
                new Links(context),
                new RollbackDetector(context, journal),
                log,
                new Freeze(context, log, journal));
        peerStores = new PeerStores(site);
        context.peers().forEach(peer -> followers.put(peer, new Follower(site, peer, nowMillis)));
        instances = new Instances(
                site, journal, peer -> followers.get(peer).nudge(this.nowMillis), this::onOwnDecision, nowMillis);
        catchUp = new CatchUp(site, instances, followers, journal, nowMillis);
        handover = new Handover(site, instances, nowMillis);
    }

    /**
     * What creating a federation writes to a site's journal, so that its first boot is not an empty
     * disk. It must never be written again: that would pass a lost disk off as a new one.
     */
    public static SortedMap<String, ByteString> firstJournal(Federation federation, String site) {
        return RollbackDetector.firstJournal(federation, site);
    }

    /** With this entry the site starts as one whose journal is old. */
    public static Effects.Put lostJournal(Federation federation, String site, Recovered journal) {
        return RollbackDetector.flagged(federation, site, journal, disk -> disk.setOld(true));
    }

    /**
     * With this entry a site whose journal is empty or old catches up from n-f sites' stores. Only an operator may ask.
     *
     * @param acceptOldStores whether stores that may lack the latest decisions count like any other
     */
    public static Effects.Put rebuildOrder(
            Federation federation, String site, Recovered journal, boolean acceptOldStores) {
        return RollbackDetector.flagged(
                federation, site, journal, disk -> disk.setRebuild(true).setAcceptOldStores(acceptOldStores));
    }

    /**
     * Works to get the name decided, with this value or another. The caller has found it valid. It
     * replaces the site's earlier offer for the name.
     */
    public void offer(Proposal proposal, long nowMillis) {
        this.nowMillis = nowMillis;
        Optional<Value> value = Value.parse(proposal.getName(), proposal.toByteString());
        checkArgument(
                Names.isBindable(proposal.getName()) && value.isPresent(),
                "the offer for %s is padded, too large or misnamed",
                proposal.getName());
        if (!site.log().contains(proposal.getName())) {
            instances.offer(proposal.getName(), value.get(), nowMillis);
            finishStep();
        }
    }

    public void onMessage(String from, RegisterMessage message, long nowMillis) {
        this.nowMillis = nowMillis;
        Follower follower = followers.get(from);
        if (follower == null) {
            return;
        }
        RegisterMessage.Builder reply = RegisterMessage.newBuilder();
        switch (message.getKindCase()) {
            case STANDING -> instances.onStanding(from, message.getStanding(), nowMillis);
            case WANT -> onWant(from, message.getWant());
            case NEWS -> follower.nudge(nowMillis + NEWS_PATIENCE_MILLIS);
            case POLL -> {
                peerStores.onPoll(from, message.getPoll());
                site.log().list(message.getPoll()).ifPresent(reply::setListing);
            }
            case LISTING -> follower.onListing(message.getListing(), nowMillis);
            case FETCH -> reply.setFetched(site.log().fetch(message.getFetch().getNamesList()));
            case FETCHED -> follower.onFetched(learnAll(message.getFetched().getDecisionsList()), nowMillis);
            case SURVEY -> reply.setOpenInstances(catchUp.answer(from, message.getSurvey()));
            case OPEN_INSTANCES -> catchUp.onPage(from, message.getOpenInstances(), nowMillis);
            case INQUIRY ->
                instances
                        .find(message.getInquiry().getName())
                        .ifPresent(instance -> instance.onInquiry(from, message.getInquiry(), nowMillis));
            case TESTIMONY -> instances.onTestimony(from, message.getTestimony(), nowMillis);
            case APPROVAL -> handover.approvals().onApproval(from, message.getApproval(), nowMillis);
            case CLOSING -> handover.onClosing(from, message.getClosing(), nowMillis);
            case KIND_NOT_SET -> {}
        }
        if (reply.getKindCase() != RegisterMessage.KindCase.KIND_NOT_SET) {
            site.links().reply(from, reply, nowMillis);
        }
        finishStep();
    }

    /** To be called every 50 ms or oftener. Its cost grows with the undecided names only. */
    public void tick(long nowMillis) {
        this.nowMillis = nowMillis;
        followers.forEach((peer, follower) -> {
            if (site.isSilent(peer)) {
                silentPeers.add(peer);
            } else if (silentPeers.remove(peer)) {
                follower.nudge(nowMillis);
                site.links().send(peer, RegisterMessage.newBuilder().setNews(true));
                instances.repeatTo(peer);
            }
        });
        catchUp.tick(nowMillis);
        instances.tick(nowMillis);
        followers.values().forEach(follower -> follower.tick(nowMillis));
        if (mayVote()) {
            handover.advance(nowMillis).ifPresent(value -> offer(value, nowMillis));
        }
        finishStep();
    }

    /** What this site's operator wants for the next epoch. It is not journaled. */
    public void setWantedPlan(Optional<EpochPlan> plan) {
        handover.approvals().setWanted(plan);
    }

    /** The one that is bound for the next epoch, or else the one that this site's operator wants. */
    public Optional<EpochPlan> plan() {
        return handover.plan();
    }

    public PlanStanding planStanding() {
        return new PlanStanding(
                site.freeze().plan(),
                isCaughtUp && handover.knowsThePlan(),
                handover.approvals().pending());
    }

    /** The host must ask this before it finds a value valid, or takes one from a client. */
    public Optional<String> whyNotToSupport(Proposal value) {
        return handover.whyNotToSupport(value, nowMillis);
    }

    /** Present once the epoch has ended, and this site holds all that it bound. The site is then started in the next. */
    public Optional<EpochEnd> epochEnd() {
        return handover.end();
    }

    /** For people: the change of sites that is under way, and what it waits for here. */
    public Optional<String> describeChange() {
        return handover.describe(nowMillis);
    }

    /** A decision may have made values of other names invalid, so the host is asked about them again. */
    public void judgeAgain() {
        instances.judgeAgain();
    }

    /** Messages were lost, so a repeat may help. */
    public void repeatSoon() {
        instances.hasten();
    }

    /** Until this is true the site counts among the f. Once true, it stays so. */
    public boolean isCaughtUp() {
        return isCaughtUp;
    }

    /**
     * Whether this site holds every decision that the rest of some quorum held at that time. If not, it asks its peers.
     * Hearing them is not enough: decisions arrive in any order, and a liar can pass on only those that it likes.
     */
    public boolean isCurrentAsOf(long millis, long nowMillis) {
        int informed = 1;
        for (String peer : followers.keySet()) {
            informed += !peerStores.hasLostJournal(peer) && followers.get(peer).hasReadAsOf(millis, nowMillis) ? 1 : 0;
        }
        return informed >= site.federation().quorum();
    }

    /** Whether the journal is empty or shown to be old. It stays so for at least one exchange with the peers. */
    public boolean isJournalLost() {
        return site.disk().isExposed();
    }

    public boolean isRebuilding() {
        return site.disk().isRebuilding();
    }

    /** For people: why no name can be bound, while more than f sites say that their journals are lost. */
    public Optional<String> refusal() {
        return peerStores.refusal();
    }

    /** Whether a quorum has said that their stores hold the decision. They say so within seconds, not at once. */
    public boolean isSavedByQuorum(String name) {
        return peerStores.isSavedByQuorum(name);
    }

    RegisterContext site() {
        return site;
    }

    boolean mayVote() {
        return catchUp.isDone();
    }

    /** Whether a decision in the site's own store is genuine, but about a name that a rebuild has bound anew. */
    boolean isAboutAFormerValue(Decision decision) {
        return mayVote()
                && Decisions.open(site.verifier(), decision)
                        .filter(stored -> Premises.haveChanged(
                                stored, this::value, site.verifier().forValue(Digests.sha256(decision.getProposal()))))
                        .isPresent();
    }

    /** Takes a decision from the site's own store, if it is genuine. */
    void restore(Decision decision) {
        var unused = learnAll(List.of(decision));
        hasNews = true;
    }

    /** Takes a decision that came beside the register's own messages, if it is genuine. */
    public void learn(Decision decision) {
        restore(decision);
        finishStep();
    }

    /** The journal now holds something else than a vote that a rollback must not take unseen. Show peers the new mark. */
    public void advanceMark() {
        site.disk().advance();
    }

    /** A peer that keeps this exposes any copy of the journal from before the last vote or {@link #advanceMark}. */
    public Signed ownMark() {
        return site.disk().ownMark();
    }

    /** Keeps a peer's {@link #ownMark}, to show it to that peer at each of its starts. */
    public void noteMarkOf(String peer, Signed mark) {
        site.disk().noteMarkOf(peer, mark);
    }

    /** For people: whom the site still waits for, and why. */
    public String catchUpStatus() {
        if (isCaughtUp) {
            return "caught up";
        }
        if (!catchUp.isDone()) {
            return catchUp.status();
        }
        if (site.freeze().hasUnsettledLoss()) {
            return "its journal was lost during a change of the sites, and it waits for "
                    + site.freeze().nameOfAttempt();
        }
        return "it may have voted on %s before its journal was lost, and waits for a decision, or for %d peers to finish that round"
                .formatted(pressingDoubt().orElse("an open name"), site.peersAfterLoss());
    }

    /** The names on which this site supports no value for now, in order. */
    public List<String> doubtedNames() {
        return instances.doubtedNames().toList();
    }

    /** For people: why this site supports no value on the name, in words that follow the site's name. */
    public Optional<String> describeDoubt(String name) {
        return instances.doubtOn(name).map(doubt -> {
            List<String> unheard = site.context().peers().stream()
                    .filter(peer -> !doubt.hasHeard(peer))
                    .toList();
            return "abstains on %s, because it may have voted on that before its journal was lost; it waits for %s"
                    .formatted(
                            name,
                            unheard.isEmpty()
                                    ? "the round to end"
                                    : "a decision, or for word from " + String.join(", ", unheard));
        });
    }

    /** Costs no read. */
    public boolean isDecided(String name) {
        return site.log().contains(name);
    }

    public Optional<Decision> decision(String name) {
        return site.log().get(name);
    }

    /** The decided value. It is read and parsed at each call. */
    public Optional<Proposal> value(String name) {
        return site.log().value(name);
    }

    /** In order. */
    public List<String> decidedNames(String prefix) {
        return site.log().namesStartingWith(prefix);
    }

    private void onWant(String peer, Want want) {
        if (site.log().contains(want.getName())) {
            site.links()
                    .reply(
                            peer,
                            RegisterMessage.newBuilder().setFetched(site.log().fetch(List.of(want.getName()))),
                            nowMillis);
        } else {
            instances.find(want.getName()).ifPresent(instance -> instance.onWant(peer, want, nowMillis));
        }
    }

    /** Returns the names of the genuine decisions. */
    private Set<String> learnAll(List<Decision> decisions) {
        Set<String> names = new HashSet<>();
        for (Decision decision : Iterables.limit(decisions, DecisionLog.NAMES_PER_FETCH)) {
            Optional<Proposal> proposal =
                    Decisions.open(site.verifier(), decision).filter(unused -> Unpadded.holds(decision));
            if (proposal.isEmpty()) {
                break;
            }
            names.add(proposal.get().getName());
            // A site that a rebuild gave up may still have decisions about what a name meant before.
            if (!site.log().contains(proposal.get().getName())
                    && !Premises.namesAnotherValue(proposal.get(), this::value)) {
                learn(proposal.get(), decision);
            }
        }
        return names;
    }

    private void onOwnDecision(Decision decision) {
        learn(DecisionLog.valueOf(decision), decision);
        hasNews = true;
    }

    private void learn(Proposal proposal, Decision decision) {
        site.log().add(proposal.getName(), decision);
        catchUp.learned(proposal.getName(), decision);
        site.freeze().learned(proposal);
        instances.close(proposal.getName());
        untold.add(proposal);
    }

    /** The host is told last, when nothing is half done, so that it may call back. */
    private void finishStep() {
        catchUp.maybeFinish(nowMillis);
        if (!isCaughtUp && catchUp.isDone()) {
            votingSinceMillis = Math.min(votingSinceMillis, nowMillis);
            isCaughtUp = pressingDoubt().isEmpty() && !site.freeze().hasUnsettledLoss();
        }
        if (hasNews) {
            hasNews = false;
            followers
                    .keySet()
                    .forEach(peer ->
                            site.links().send(peer, RegisterMessage.newBuilder().setNews(true)));
        }
        if (!isTelling) {
            isTelling = true;
            while (!untold.isEmpty()) {
                site.host().decided(untold.remove());
            }
            isTelling = false;
        }
    }

    private Optional<String> pressingDoubt() {
        boolean isEarly = nowMillis - votingSinceMillis < UNWITNESSED_DOUBT_MILLIS;
        return instances
                .doubtedNames()
                .filter(name -> isEarly
                        || instances.find(name).filter(Instance::isWitnessed).isPresent())
                .findFirst();
    }

    /** The values that this site has supported for names that are still open. Any of them may yet be decided. */
    public List<Proposal> undecidedValues() {
        return instances
                .openAfter("")
                .flatMap(instance -> instance.values().own())
                .map(Value::proposal)
                .distinct()
                .toList();
    }

    /** About the heap that the open names take, other than this one. */
    public long undecidedBytesBeside(String name) {
        return instances
                .openAfter("")
                .filter(instance -> instance.hasProspect() && !instance.name().equals(name))
                .mapToLong(instance -> INSTANCE_BYTES
                        + instance.values()
                                .own()
                                .mapToLong(value -> value.bytes().size())
                                .sum())
                .sum();
    }

    /** Whether some name is open, with a value that is valid or has a polka. */
    public boolean isDeciding() {
        return instances.openAfter("").anyMatch(Instance::hasProspect);
    }
}
