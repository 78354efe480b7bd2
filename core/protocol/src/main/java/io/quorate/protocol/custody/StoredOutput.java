package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Announcement;
import io.quorate.protocol.wire.OutputCustody;
import io.quorate.protocol.wire.RestingOutput;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.StoredPart;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One committed job's output at this site: what scrubbing found, what is announced, and what the site should get. */
final class StoredOutput implements Scrubber.Subject, Audit.Subject, Restoration.Subject {
    // A store that fails once may only be restarting.
    private static final int FAILED_SCRUBS_TO_GIVE_UP = 3;

    // Hashing this much takes 50 ms, so every sweep may as well read it.
    private static final long ALWAYS_READ_BYTES = 64L << 20;

    // A loss and its restoration take a site four announcements or so. Only a liar has much more to say.
    private static final int PROMPT_NEWS_PER_PERIOD = 8;

    // Most shortages are made up for sooner, and then cost no further copy.
    private static final int ALLOWANCES_TO_MISS_COPIES = 8;

    private final Services services;
    private final CustodyContext site;
    private final BoundJob job;
    private final JobOutput result;
    private final Copies copies;
    private final Consumer<Optional<OutputCustody>> reportShortage;
    private final Restoration restoration;
    private final Readiness readiness;
    private final Loss loss;
    private final Audit audit;
    private final RepeatedAudits audits;
    private final TimerQueue.Timer reviewing;
    private final Scrubber.Schedule scrubs;
    private final long costOfAll;
    private final BitSet gainedDuringScrub = new BitSet();
    private OptionalLong unattendedSinceMillis = OptionalLong.empty();
    private OptionalLong doubtfulSinceMillis = OptionalLong.empty();
    private long knownSinceMillis;
    private long calmAfterMillis = Long.MIN_VALUE;
    private long newsDelayMillis;
    private boolean hasNews;
    private boolean hasGained;
    private boolean hasPromptNews;
    private boolean scrubbed;
    private boolean stopped;
    private boolean mustAnnounce;
    private int failedScrubs;

    StoredOutput(
            Services services,
            Recomputer recomputer,
            BoundJob job,
            JobOutput result,
            Copies copies,
            Readiness readiness,
            Scrubber.Schedule scrubs,
            RepeatedAudits audits,
            Consumer<Optional<OutputCustody>> reportShortage) {
        this.services = services;
        this.site = services.site();
        this.job = job;
        this.result = result;
        this.copies = copies;
        this.scrubs = scrubs;
        this.audits = audits;
        this.reportShortage = reportShortage;
        this.reviewing = site.timers().timer(this::review);
        this.restoration = new Restoration(services, recomputer, job, result, copies, this, reviewing);
        this.audit = new Audit(services, job, copies, this);
        this.readiness = readiness;
        this.loss = new Loss(site, job.id(), copies, reviewing, readiness);
        this.costOfAll =
                where(part -> true).stream().mapToLong(restoration::costOf).sum();
        this.knownSinceMillis = site.nowMillis();
    }

    void start(boolean atStart) {
        mustAnnounce = atStart;
        scrubs.start(!atStart);
        if (!atStart) {
            audit.challenge(copies.fellowSigners());
        }
    }

    /** Before the first scrub has ended. */
    void doubtEverything() {
        loss.doubtEverything();
    }

    /** Nothing is concluded or announced until the next scrub has ended. */
    void forgetScrubs() {
        scrubbed = false;
    }

    /** Whether nothing is under way that would call this object, and {@link #rest} would leave nothing out. */
    boolean canRest() {
        return !scrubs.isBusy() && !hasGained && audit.isIdle() && restoration.isIdle();
    }

    /** The last use of this object. Its successor must be woken by the time of the next review. */
    RestingOutput rest() {
        RestingOutput.Builder resting = RestingOutput.newBuilder()
                .setKnownSinceMillis(knownSinceMillis)
                .setScrubbed(scrubbed)
                .setFailedScrubs(failedScrubs)
                .setMustAnnounce(mustAnnounce)
                .setHasNews(hasNews)
                .setHasPromptNews(hasPromptNews);
        unattendedSinceMillis.ifPresent(resting::setUnattendedSinceMillis);
        doubtfulSinceMillis.ifPresent(resting::setDoubtfulSinceMillis);
        if (site.nowMillis() <= calmAfterMillis) {
            resting.setCalmAfterMillis(calmAfterMillis).setNewsDelayMillis(newsDelayMillis);
        }
        reviewing.dueMillis().ifPresent(resting::setReviewMillis);
        reviewing.cancel();
        copies.rest(resting);
        loss.rest(resting);
        audit.rest(resting);
        restoration.rest(resting);
        return resting.build();
    }

    /** In place of {@link #start}. */
    void wake(RestingOutput resting) {
        knownSinceMillis = resting.getKnownSinceMillis();
        scrubbed = resting.getScrubbed();
        failedScrubs = resting.getFailedScrubs();
        mustAnnounce = resting.getMustAnnounce();
        hasNews = resting.getHasNews();
        hasPromptNews = resting.getHasPromptNews();
        if (resting.hasUnattendedSinceMillis()) {
            unattendedSinceMillis = OptionalLong.of(resting.getUnattendedSinceMillis());
        }
        if (resting.hasDoubtfulSinceMillis()) {
            doubtfulSinceMillis = OptionalLong.of(resting.getDoubtfulSinceMillis());
        }
        if (resting.hasCalmAfterMillis()) {
            calmAfterMillis = resting.getCalmAfterMillis();
            newsDelayMillis = resting.getNewsDelayMillis();
        }
        if (resting.hasReviewMillis()) {
            reviewing.at(resting.getReviewMillis());
        }
        copies.wake(resting);
        loss.wake(resting);
        audit.wake(resting);
        restoration.wake(resting);
    }

    /** The output was removed, so nothing more is checked, said or restored. */
    void stop() {
        stopped = true;
        scrubs.stop();
        audit.stop();
        restoration.pursue(new BitSet(), new BitSet());
        job.datasets().forEach(dataset -> dataset.keepFor(job.id(), false));
        reportShortage.accept(Optional.empty());
        readiness.owedParts().forget(job.id());
        readiness.report(job.id(), LossState.MADE_UP);
    }

    BoundJob job() {
        return job;
    }

    Audit audit() {
        return audit;
    }

    /** A signer may have deleted its copy since it last proved it. */
    void auditAgain() {
        audit.challenge(copies.fellowSigners().stream()
                .filter(peer -> !site.host().isSilent(peer))
                .toList());
    }

    @Override
    public Optional<StoredPart> heldPart(int index) {
        return index >= 0 && copies.holds(site.self(), index)
                ? Optional.of(restoration.storedPart(index))
                : Optional.empty();
    }

    long costOfAll() {
        return costOfAll;
    }

    /**
     * Whether the part is sent beyond the budget: when nobody can recompute it, or when those who
     * say that they can have had two whole scrub periods. One peer's word cannot bring either about.
     */
    @Override
    public boolean needsRescue(int part) {
        if (copies.isBeyondRecomputing(part) && (copies.isShort(part) || copies.mustBeCopied())) {
            return copies.isDoubtful(part);
        }
        return copies.isDoubtful(part)
                && doubtfulSinceMillis.isPresent()
                && site.nowMillis() - doubtfulSinceMillis.getAsLong()
                        >= 2 * site.timing().scrubMillis();
    }

    void reviewSoon() {
        reviewing.within(0);
    }

    long heapBytes() {
        return job.heapBytes(result.parts().size());
    }

    @Override
    public void suspect() {
        scrubs.suspect();
    }

    @Override
    public void sweep() {
        hasGained = true;
        scrubs.sweep();
    }

    void heard(String peer, Announcement announcement) {
        boolean holdingsChanged =
                copies.set(peer, copies.partsIn(announcement.getStoredParts()), announcement.getRestoring());
        boolean accusationsChanged = copies.setAccused(peer, announcement.getAccusedList());
        boolean abilityChanged = copies.setUnable(peer, announcement.getCannotRecompute());
        abilityChanged |= copies.formerProtocol().hear(peer, announcement.getFormerProtocol());
        holdingsChanged |= copies.setMissesCopies(peer, announcement.getMissesCopies());
        if (loss.heardFrom(peer) || holdingsChanged || accusationsChanged || abilityChanged) {
            reconsider(peer);
        }
        if (announcement.getAsking() && !services.announcer().hasAnnounced(announcement.getName())) {
            mustAnnounce = true;
            reviewing.within(0);
        }
    }

    /** Who has the input, or who is gone, has changed. */
    void reconsider() {
        reconsider(site.self());
    }

    /** News that keeps coming is acted on ever more slowly, so that a peer cannot stir up traffic by changing its mind. */
    private void reconsider(String source) {
        if (hasPromptNews || services.rations().takeOne(JobRations.Purpose.NEWS, job, source, PROMPT_NEWS_PER_PERIOD)) {
            hasNews = true;
            hasPromptNews = true;
            reviewing.within(site.timing().heartbeatMillis());
            return;
        }
        if (site.nowMillis() > calmAfterMillis) {
            newsDelayMillis = site.allowances(1);
        }
        calmAfterMillis = site.nowMillis() + site.allowances(8);
        if (!hasNews) {
            hasNews = true;
            reviewing.within(newsDelayMillis);
            newsDelayMillis = Math.min(2 * newsDelayMillis, site.allowances(8));
        }
    }

    @Override
    public void gained(int part) {
        BitSet own = copies.own();
        own.set(part);
        gainedDuringScrub.set(part);
        copies.set(site.self(), own, false);
    }

    @Override
    public Scrub begin(boolean thorough) {
        gainedDuringScrub.clear();
        if (thorough) {
            audit.challenge(audit.accused());
        }
        if (thorough
                && scrubbed
                && job.budget().canSpareAnAudit()
                && !where(copies::restsOnTrust).isEmpty()) {
            audits.add(job.id());
        }
        if (thorough && !job.hasRemovedInput()) {
            // Recomputing takes the job's code, so that is kept as well, and fetched again if it is lost.
            services.blobs().require(job.blobs());
        }
        Scrub.Builder scrub = Scrub.newBuilder()
                .setJobId(job.id())
                .addAllParts(result.parts())
                .setAfterGain(hasGained);
        hasGained = false;
        if (!thorough && scrubbed && costOfAll > ALWAYS_READ_BYTES) {
            scrub.setTrustedParts(ByteString.copyFrom(copies.own().toByteArray()));
        }
        return scrub.build();
    }

    /** The peers may have lost their notes too, and must hear of it while f+1 holders are left. */
    @Override
    public void foundEarlierRelease() {
        mustAnnounce |= copies.formerProtocol().learn();
    }

    @Override
    public void scrubbed(Optional<ByteString> intactParts) {
        failedScrubs = intactParts.isPresent() ? 0 : failedScrubs + 1;
        if (intactParts.isEmpty() && failedScrubs < FAILED_SCRUBS_TO_GIVE_UP) {
            return;
        }
        BitSet intact = copies.partsIn(intactParts.orElse(ByteString.EMPTY));
        intact.or(gainedDuringScrub);
        BitSet lost = copies.own();
        lost.andNot(intact);
        if (!lost.isEmpty()) {
            hasNews = true;
            scrubs.sweepAgain();
            site.incident(
                    job.id(),
                    "found %s of the output damaged or missing in its store".formatted(Copies.describe(lost)));
        }
        copies.set(site.self(), intact, false);
        loss.scrubbed(lacking(part -> true), lost);
        scrubbed = true;
        restoration.scrubbed();
        review();
    }

    @Override
    public void review() {
        if (!scrubbed || stopped) {
            return;
        }
        if (hasNews) {
            hasNews = false;
            hasPromptNews = false;
            restoration.hurry();
        }
        if (doubtfulSinceMillis.isEmpty()) {
            restoration.forgetOldFailures();
        }
        BitSet needed = neededNow();
        boolean isUnable =
                restoration.isUnableToRecompute() || copies.formerProtocol().isKnown();
        copies.setUnable(site.self(), doubtfulSinceMillis.isPresent() && isUnable);
        // A store that cannot be read would waste its peers' budget on copies that it cannot keep.
        boolean able = failedScrubs == 0 && !site.isLeaving(site.self());
        restoration.pursue(able ? needed : new BitSet(), able && needed.isEmpty() ? slack() : new BitSet());
        boolean keepsInput =
                job.datasets().stream().anyMatch(BoundDataset::awaitsDeletion) && !loss.confirm(where(part -> true));
        job.datasets().forEach(dataset -> dataset.keepFor(job.id(), keepsInput));
        announce();
        reportShortage.accept(shortage());
        readiness.report(job.id(), loss.assess(restoration.isUnderWay()));
        // Small output is copied to spare sites as a matter of course, which is not worth a journal entry for every
        // job.
        loss.record(costOfAll > ALWAYS_READ_BYTES);
    }

    /** The parts that it is this site's turn to restore. Sets the timer for those whose turn is still to come. */
    private BitSet neededNow() {
        BitSet doubtful = where(copies::isDoubtful);
        doubtfulSinceMillis = since(doubtfulSinceMillis, doubtful);
        doubtful.andNot(copies.own());
        BitSet unattended = lacking(copies::isUnattended);
        unattendedSinceMillis = since(unattendedSinceMillis, unattended);

        BitSet needed = due(unattended, unattendedSinceMillis, 0);
        needed.or(due(doubtful, doubtfulSinceMillis, site.timing().scrubMillis()));
        needed.or(loss.unvouched());
        copies.setMissesCopies(site.self(), missesCopies());
        needed.or(lacking(copies::isMissed));
        return needed;
    }

    private OptionalLong since(OptionalLong sinceMillis, BitSet parts) {
        return parts.isEmpty() ? OptionalLong.empty() : OptionalLong.of(sinceMillis.orElse(site.nowMillis()));
    }

    /** One run makes all parts of a stripe, so a site's turn comes for all of them at once. */
    private BitSet due(BitSet parts, OptionalLong sinceMillis, long waitMillis) {
        Map<Integer, Integer> turns = new HashMap<>();
        parts.stream().forEach(part -> turns.merge(copies.stripeOf(part), copies.turn(part), Math::min));
        turns.values().removeIf(turn -> !hasCome(sinceMillis.orElseThrow() + waitMillis + site.allowances(turn)));
        return where(part -> parts.get(part) && turns.containsKey(copies.stripeOf(part)));
    }

    private boolean hasCome(long dueMillis) {
        if (dueMillis > site.nowMillis()) {
            reviewing.within(dueMillis - site.nowMillis());
        }
        return dueMillis <= site.nowMillis();
    }

    /** An output is small if one sender's share of 1% pays for all of it. The wait lets the holders learn of the commit. */
    private BitSet slack() {
        BitSet slack = costOfAll <= job.budget().spareBytes() ? lacking(copies::wantsSlack) : new BitSet();
        return slack.isEmpty() || hasCome(knownSinceMillis + 2 * site.timing().heartbeatMillis())
                ? slack
                : new BitSet();
    }

    private void announce() {
        String name = Names.OUTCOME + job.id();
        boolean restoring = restoration.isPromising();
        boolean missesCopies = copies.missesCopies(site.self());
        if (mustAnnounce
                || restoring
                || missesCopies
                || copies.isUnable(site.self())
                || loss.isAsking()
                || !audit.accused().isEmpty()
                || !copies.isAsSigned()
                || services.announcer().hasAnnounced(name)) {
            long cost = services.announcer()
                    .announce(Announcement.newBuilder()
                            .setName(name)
                            .setStoredParts(ByteString.copyFrom(copies.own().toByteArray()))
                            .setRestoring(restoring)
                            .setCannotRecompute(copies.isUnable(site.self()))
                            .setFormerProtocol(copies.formerProtocol().isKnown())
                            .setMissesCopies(missesCopies)
                            .setAsking(loss.isAsking())
                            .addAllAccused(audit.accused()));
            // What a site says at its start belongs to catching up.
            job.budget().count(mustAnnounce ? 0 : cost);
            mustAnnounce = false;
        }
    }

    /** A part that is short is doubtful too. */
    private boolean missesCopies() {
        return site.isPlanAllowed()
                && !where(copies::isShort).isEmpty()
                && hasCome(doubtfulSinceMillis.orElseThrow() + site.allowances(ALLOWANCES_TO_MISS_COPIES));
    }

    private Optional<OutputCustody> shortage() {
        BitSet parts = where(copies::isShort);
        return parts.stream()
                .map(copies::count)
                .boxed()
                .min(Comparator.naturalOrder())
                .map(fewest -> OutputCustody.newBuilder()
                        .setJobId(job.id())
                        .setShortParts(parts.cardinality())
                        .setCopies(fewest)
                        .setRestoring(restoration.isPromising())
                        .build());
    }

    private BitSet lacking(IntPredicate test) {
        return where(part -> !copies.holds(site.self(), part) && test.test(part));
    }

    private BitSet where(IntPredicate test) {
        BitSet parts = new BitSet();
        IntStream.range(0, result.parts().size()).filter(test).forEach(parts::set);
        return parts;
    }
}
