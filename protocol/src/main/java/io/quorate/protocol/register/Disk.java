package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.RegisterDisk;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Whether this site's journal can be believed. Every vote carries a serial number, and each site
 * keeps the highest that it has seen of every other: its mark. A mark that the journal does not
 * account for shows that the journal is old.
 */
final class Disk {
    private static final String KEY = "register/disk";
    private static final String MARKS = "register/mark/";

    /** Skipped after a loss, so as to pass the serials of votes that no peer had seen yet. */
    private static final long SERIAL_GAP = 1L << 32;

    private final Context context;
    private final RegisterDisk.Builder state;
    private final SortedMap<String, Vote> marks = new TreeMap<>();

    Disk(Context context, Recovered journal) {
        this.context = context;
        RegisterDisk first = first(context.federation(), context.self());
        state = journal
                .read(KEY, RegisterDisk.parser())
                .orElse(first.toBuilder().setOld(true).build())
                .toBuilder();
        checkState(
                state.getSite().equals(first.getSite())
                        && state.getFederationId().equals(first.getFederationId()),
                "this journal was written by site %s, or in another federation; move it away and restart to catch up from peers",
                state.getSite());
        journal.readAll(MARKS, Signed.parser())
                .forEach((site, signed) -> marks.put(
                        site, Vote.openEither(context.notary(), signed).orElseThrow()));
    }

    static SortedMap<String, ByteString> firstJournal(Federation federation, String site) {
        return new TreeMap<>(Map.of(KEY, first(federation, site).toByteString()));
    }

    private static RegisterDisk first(Federation federation, String site) {
        return RegisterDisk.newBuilder()
                .setFederationId(federation.id())
                .setSite(site)
                .setNextSerial(1)
                .build();
    }

    /** Empty, or shown to be old. It stays so across restarts, until {@link #trustAgain}. */
    boolean isOld() {
        return state.getOld();
    }

    Vote sign(Vote.Step step, String name, int round, ByteString digest) {
        checkState(!isOld(), "a vote on %s from a disk that is not trusted", name);
        long serial = state.getNextSerial();
        state.setSerial(serial).setNextSerial(serial + 1);
        save();
        return Vote.sign(context.signer(), step, name, round, digest, serial);
    }

    void note(Vote vote) {
        Vote mark = marks.get(vote.site());
        if (vote.site().equals(context.self())) {
            if (vote.serial() > state.getSerial()) {
                state.setOld(true).setSerial(vote.serial());
                save();
            }
        } else if (mark == null || vote.serial() > mark.serial()) {
            marks.put(vote.site(), vote);
            context.outbox().save(MARKS + vote.site(), vote.signed());
        }
    }

    List<Signed> marks() {
        return marks.values().stream().map(Vote::signed).toList();
    }

    void trustAgain() {
        state.setOld(false).setNextSerial(Math.max(state.getSerial(), state.getNextSerial()) + SERIAL_GAP);
        save();
    }

    private void save() {
        context.outbox().save(KEY, state.build());
    }
}
