package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The parts of one running job that this site has signed for, and which of them its store still has. It reads them at
 * every start and once a scrub period, and looks for their files every two allowances. Sets count through the whole job.
 */
final class SignedParts {
    /** Followed by a job's ID, a slash and a stripe's first part. The value's trusted parts are the signed ones. */
    static final String KEY = "custody/signed/";

    private final CustodyContext site;
    private final String jobId;
    private final int partsInEachStripe;
    private final Runnable onChange;
    private final TimerQueue.Timer checking;

    /** This and {@link #unread} name a stripe by its first part. */
    private final SortedMap<Integer, Scrub> records = new TreeMap<>();

    private final Set<Integer> unread = new HashSet<>();
    private final BitSet signed = new BitSet();
    private final BitSet intact = new BitSet();
    private final BitSet gainedDuringCheck = new BitSet();
    private long readAtMillis;
    private int checksPending;
    private boolean ended;

    SignedParts(CustodyContext site, BoundJob job, Collection<Scrub> recovered, Runnable onChange) {
        this.site = site;
        this.jobId = job.id();
        this.partsInEachStripe = new Stripes(job.specification()).partsInEachStripe();
        this.onChange = onChange;
        this.checking = site.timers().timer(this::check);
        this.readAtMillis = site.nowMillis();
        for (Scrub record : recovered) {
            records.put(record.getFirstPart(), record);
            unread.add(record.getFirstPart());
            add(record.getFirstPart(), record.getTrustedParts());
            checking.within(0);
        }
    }

    static String keyOf(String jobId) {
        return KEY + jobId + "/";
    }

    /** Takes the parts that a statement names, which count from its stripe's first. */
    void add(int firstPart, ByteString parts) {
        BitSet.valueOf(parts.toByteArray()).stream().forEach(part -> signed.set(firstPart + part));
    }

    /** A part that was found bad, or not read since the start, is read before it is signed for again. Rot keeps its length. */
    Scrub distrustMissing(Scrub stripe, BitSet toSign) {
        BitSet toRead = missing().get(stripe.getFirstPart(), stripe.getFirstPart() + partsInEachStripe);
        toRead.and(toSign);
        BitSet trusted = BitSet.valueOf(stripe.getTrustedParts().toByteArray());
        trusted.andNot(toRead);
        return stripe.toBuilder().setTrustedParts(bytesOf(trusted)).build();
    }

    /** The store has just shown these parts of the stripe. The record is synced before the statement on them leaves. */
    void aboutToSign(Scrub stripe, BitSet parts) {
        int first = stripe.getFirstPart();
        parts.stream().map(part -> first + part).forEach(part -> {
            signed.set(part);
            intact.set(part);
            gainedDuringCheck.set(part);
        });
        Scrub record =
                stripe.toBuilder().setTrustedParts(bytesOf(signedIn(first))).build();
        if (!record.equals(records.put(first, record))) {
            site.outbox().save(keyOf(jobId) + first, record);
        }
        checking.within(site.allowances(2));
        onChange.run();
    }

    /** All parts are read again, as after a start. */
    void storeReplaced() {
        unread.addAll(records.keySet());
        checking.within(0);
        onChange.run();
    }

    /** False until the store has been read after a start, and while it fails. */
    boolean isChecked() {
        return unread.isEmpty();
    }

    BitSet signed() {
        return (BitSet) signed.clone();
    }

    BitSet intact() {
        return (BitSet) intact.clone();
    }

    BitSet missing() {
        BitSet missing = (BitSet) signed.clone();
        missing.andNot(intact);
        return missing;
    }

    void end() {
        ended = true;
        checking.cancel();
        if (!records.isEmpty()) {
            site.outbox().erase(keyOf(jobId));
        }
    }

    private void check() {
        checking.after(site.allowances(2));
        if (checksPending > 0) {
            return;
        }
        boolean readAll = site.nowMillis() - readAtMillis >= site.timing().scrubMillis();
        if (readAll) {
            readAtMillis = site.nowMillis();
        }
        gainedDuringCheck.clear();
        records.forEach((first, record) -> {
            BitSet read = readAll || unread.contains(first) ? signedIn(first) : new BitSet();
            BitSet listed = (BitSet) read.clone();
            listed.flip(0, partsInEachStripe);
            checksPending++;
            site.call(
                    StoreCommand.newBuilder().setCheckParts(record.toBuilder().setTrustedParts(bytesOf(listed))),
                    event -> checked(first, read, event));
        });
    }

    private void checked(int first, BitSet read, StoreEvent event) {
        checksPending--;
        if (ended) {
            return;
        }
        if (event.hasIntactParts()) {
            unread.remove(first);
            BitSet found = BitSet.valueOf(event.getIntactParts().toByteArray());
            for (int part = 0; part < partsInEachStripe; part++) {
                // A file's name and length keep a part intact, but only a reading makes it so.
                boolean isGood = found.get(part) && (read.get(part) || intact.get(first + part));
                intact.set(first + part, isGood || gainedDuringCheck.get(first + part));
            }
        } else {
            unread.add(first);
        }
        onChange.run();
    }

    private BitSet signedIn(int firstPart) {
        return signed.get(firstPart, firstPart + partsInEachStripe);
    }

    private static ByteString bytesOf(BitSet parts) {
        return ByteString.copyFrom(parts.toByteArray());
    }
}
