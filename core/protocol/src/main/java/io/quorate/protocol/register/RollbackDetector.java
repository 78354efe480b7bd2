package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.RegisterDisk;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Whether this site's journal can be believed. Every vote carries a serial number, and each site
 * keeps the highest that it has seen of every other: its mark. A mark that the journal does not
 * account for shows that the journal is old.
 *
 * <p>The upper half of a serial is its signer's era. A site begins a new era after each loss of its
 * disk, which voids the votes that it signed before and may no longer know of.
 */
final class RollbackDetector {
    static final String KEY = "register/disk";
    static final String MARKS = "register/mark/";

    private static final int ERA_SHIFT = 32;
    private static final int EPOCH_SHIFT = 48;

    private final Context context;
    private final RegisterDisk.Builder state;
    private final SortedMap<String, Vote> marks = new TreeMap<>();
    private Optional<Signed> announcement = Optional.empty();

    /** See {@link #suspectFor}. */
    private List<String> jobsWithStrayOutput = List.of();

    RollbackDetector(Context context, Recovered journal) {
        this.context = context;
        RegisterDisk first = first(context.federation(), context.self());
        state = read(context.federation(), context.self(), journal);
        checkState(
                state.getSite().equals(first.getSite())
                        && state.getFederationId().equals(first.getFederationId()),
                "this journal was written by site %s, or in another federation; move it away and restart to catch up from peers",
                state.getSite());
        journal.readAll(MARKS, Signed.parser())
                .forEach((site, signed) -> marks.put(
                        site, Vote.openEither(context.verifier(), signed).orElseThrow()));
    }

    static SortedMap<String, ByteString> firstJournal(Federation federation, String site) {
        return new TreeMap<>(Map.of(KEY, first(federation, site).toByteString()));
    }

    /** The entry with which a site starts as one whose journal is old, or that is to be rebuilt if it turns out so. */
    static Effects.Put flagged(
            Federation federation, String site, Recovered journal, UnaryOperator<RegisterDisk.Builder> flag) {
        return new Effects.Put(
                KEY, flag.apply(read(federation, site, journal)).build().toByteString());
    }

    static RegisterDisk.Builder read(Federation federation, String site, Recovered journal) {
        return journal
                .read(KEY, RegisterDisk.parser())
                .orElse(first(federation, site).toBuilder().setOld(true).build())
                .toBuilder();
    }

    private static RegisterDisk first(Federation federation, String site) {
        return RegisterDisk.newBuilder()
                .setFederationId(federation.id())
                .setSite(site)
                .build();
    }

    /** Each entry into an epoch starts from the same serial, so any vote in it exposes a journal from before. */
    static RegisterDisk inEpoch(RegisterDisk disk, int epoch, boolean isOld) {
        long first = (long) epoch << EPOCH_SHIFT;
        return disk.toBuilder()
                .setEpoch(epoch)
                .setInheriting(epoch > 0)
                .setOld(disk.getOld() || isOld || disk.getSerial() > first)
                .setSerial(Math.max(first, disk.getSerial()))
                .build();
    }

    boolean isInheriting() {
        return state.getInheriting();
    }

    /** Empty, or shown to be old. It stays so across restarts, until {@link #trustAgain}. */
    boolean isExposed() {
        return state.getOld();
    }

    /** Exposed, or for now taken for old. */
    boolean isOld() {
        return isExposed() || isSuspected();
    }

    boolean isSuspected() {
        return !jobsWithStrayOutput.isEmpty();
    }

    /**
     * The store has output of these jobs, which the journal does not know. Anyone may have put it there, so unlike a
     * mark or a decision it proves nothing, and is not journaled: it counts only for as long as it lies there.
     */
    void suspectFor(List<String> jobNames) {
        jobsWithStrayOutput = isExposed() ? List.of() : jobNames;
    }

    /** For people: why the journal is suspected, and what to do if it is sound. */
    Optional<String> describeSuspicion() {
        return jobsWithStrayOutput.stream()
                .findFirst()
                .map(name ->
                        ("the journal of site %s is taken for old because it does not know outputs/%s in the site's"
                                        + " store (%d such in all); if it was not restored from a backup, move that output away")
                                .formatted(context.self(), Names.subjectOf(name), jobsWithStrayOutput.size()));
    }

    /** A decision on a job whose output seemed stray is the proof that the journal had lost it. */
    void learned(String name) {
        if (jobsWithStrayOutput.contains(name)) {
            expose(0);
        }
    }

    boolean isRebuilding() {
        return isOld() && state.getRebuild();
    }

    boolean acceptsOldStores() {
        return state.getAcceptOldStores();
    }

    long serial() {
        return state.getSerial();
    }

    /** The journal is shown to be old, and the site to have signed up to this serial. */
    void expose(long serial) {
        if (!isExposed() || serial > state.getSerial()) {
            jobsWithStrayOutput = List.of();
            state.setOld(true).setSerial(Math.max(serial, state.getSerial()));
            announcement = Optional.empty();
            save();
        }
    }

    Vote sign(Vote.Step step, String name, int round, ByteString digest) {
        checkState(!isOld(), "a vote on %s from a disk that is not trusted", name);
        state.setSerial(state.getSerial() + 1);
        save();
        return Vote.sign(context.signer(), state.getEpoch(), step, name, round, digest, state.getSerial());
    }

    /** Begins an era later than any that the marks have shown. */
    void beginEra() {
        // From here on its peers void the site's votes, so it has to finish as one that lost its disk.
        expose(0);
        state.setSerial((eraOf(state.getSerial()) + 1) << ERA_SHIFT);
        save();
        announcement = Optional.of(ownMark());
    }

    /** Uses up a serial without a vote, so that the next mark exposes every earlier copy of the journal. */
    void advance() {
        skipTo(state.getSerial() + 1);
    }

    /** A vote on no name, which only shows how far the journal has come. */
    Signed ownMark() {
        return Vote.sign(
                        context.signer(),
                        state.getEpoch(),
                        Vote.Step.PREVOTE,
                        Vote.NO_NAME,
                        0,
                        Vote.NIL,
                        state.getSerial())
                .signed();
    }

    /** Takes what a peer shows as its own mark. */
    void noteMarkOf(String peer, Signed mark) {
        if (mark.getSigner().equals(peer)) {
            Vote.open(context.verifier(), Vote.Step.PREVOTE, mark).ifPresent(this::note);
        }
    }

    /** A mark of the era that this process began, unless a peer has since shown a later mark. */
    Optional<Signed> announcement() {
        return announcement;
    }

    /** Whether its signer is known to have lost its disk since. */
    boolean isVoid(Vote vote) {
        long latest = vote.site().equals(context.self())
                ? state.getSerial()
                : marks.getOrDefault(vote.site(), vote).serial();
        return eraOf(vote.serial()) < eraOf(latest);
    }

    void note(Vote vote) {
        Vote mark = marks.get(vote.site());
        if (vote.site().equals(context.self())) {
            if (vote.serial() > state.getSerial()) {
                expose(vote.serial());
            }
        } else if (mark == null || vote.serial() > mark.serial()) {
            marks.put(vote.site(), vote);
            context.outbox().save(MARKS + vote.site(), vote.signed());
        }
    }

    boolean isOwnOfThisEra(Vote vote) {
        return vote.site().equals(context.self()) && eraOf(vote.serial()) == eraOf(state.getSerial());
    }

    /** So that the site's next vote replaces a mark with this serial at its peers. */
    void skipTo(long serial) {
        if (serial > state.getSerial()) {
            state.setSerial(serial);
            save();
        }
    }

    List<Signed> marks() {
        return marks.values().stream().map(Vote::signed).toList();
    }

    /** The marks of the peers that are known to have lost a disk. */
    List<Signed> eras() {
        return marks.values().stream()
                .filter(mark -> eraOf(mark.serial()) > eraOf((long) state.getEpoch() << EPOCH_SHIFT))
                .map(Vote::signed)
                .toList();
    }

    /** Takes from another site's {@link #eras} those that this site has not heard of. */
    void noteEras(List<Signed> shown) {
        shown.stream()
                .limit(context.federation().size())
                .filter(signed -> !signed.getSigner().equals(context.self()))
                .flatMap(signed -> Vote.openEither(context.verifier(), signed).stream())
                .filter(vote -> !marks.containsKey(vote.site())
                        || eraOf(vote.serial()) > eraOf(marks.get(vote.site()).serial()))
                .forEach(this::note);
    }

    void trustAgain() {
        if (state.getOld() || state.getRebuild() || state.getInheriting()) {
            state.setOld(false).setInheriting(false).setRebuild(false).setAcceptOldStores(false);
            save();
        }
    }

    private static long eraOf(long serial) {
        return serial >>> ERA_SHIFT;
    }

    private void save() {
        context.outbox().save(KEY, state.build());
    }
}
