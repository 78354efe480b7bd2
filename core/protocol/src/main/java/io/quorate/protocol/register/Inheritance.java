package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.RegisterDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A site's way into an epoch. It drops its votes of the epochs before, and casts no new one until it holds every value
 * that those bound: only the decision tells it that a name is taken.
 */
final class Inheritance {
    private final Set<ByteString> missing = new HashSet<>();

    Inheritance(RegisterContext site) {
        if (site.disk().isInheriting()) {
            site.federation().past().forEach(epoch -> missing.addAll(epoch.decided()));
            site.log()
                    .arrivalsFrom(0)
                    .forEach(name -> learned(site.log().get(name).orElseThrow()));
        }
    }

    /** Returns the journal as it is in the context's epoch, and has it changed to that. */
    static Recovered enterEpoch(Context context, Recovered journal) {
        int epoch = context.federation().epoch();
        RegisterDisk disk = RollbackDetector.read(context.federation(), context.self(), journal)
                .build();
        checkState(disk.getEpoch() <= epoch, "the journal is of epoch %s, not %s", disk.getEpoch(), epoch);
        if (disk.getEpoch() == epoch) {
            return journal;
        }
        SortedMap<String, ByteString> entries = new TreeMap<>(journal.entries());
        for (String prefix : List.of(InstanceJournal.KEYS, Instances.DOUBTS, RollbackDetector.MARKS, Freeze.KEY)) {
            entries.subMap(prefix, prefix + Character.MAX_VALUE).clear();
            context.outbox().erase(prefix);
        }
        RegisterDisk entered = RollbackDetector.inEpoch(disk, epoch, Freeze.mayHaveForgottenLaterEpochs(journal));
        entries.put(RollbackDetector.KEY, entered.toByteString());
        context.outbox().save(RollbackDetector.KEY, entered);
        return new Recovered(entries);
    }

    void learned(Decision decision) {
        if (!missing.isEmpty()) {
            missing.remove(Digests.sha256(decision.getProposal()));
        }
    }

    int missing() {
        return missing.size();
    }
}
