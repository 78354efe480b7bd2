package io.quorate.protocol.register;

import io.quorate.protocol.wire.RegisterHead;
import io.quorate.protocol.wire.RegisterMessage.Memory;
import java.util.List;
import java.util.Optional;

/**
 * Whether a site's store can stand in for its journal in a rebuild. It can only if it is whole: the register has taken in every
 * decision in it, and its head shows that none is missing.
 *
 * @param memory what the site tells its peers
 * @param description for people, in words that follow "its own store"
 */
public record StoreVerdict(Memory memory, String description) {
    private static final String FAILS = "cannot be used";

    static final StoreVerdict UNREAD = new StoreVerdict(Memory.UNPROVEN, "is unread or not whole");

    /**
     * The decisions that were found in a store.
     *
     * @param unknown the names of those that the register did not have when it last looked
     */
    record Contents(int count, long fingerprint, List<String> unknown) {
        Contents comparedWith(DecisionLog log) {
            return new Contents(
                    count,
                    fingerprint,
                    unknown.stream().filter(name -> !log.contains(name)).toList());
        }
    }

    static StoreVerdict of(RegisterContext site, Optional<RegisterHead> found, Contents contents) {
        if (found.isEmpty()) {
            return notWhole("it has no head, which would say how many decisions it should hold");
        }
        RegisterHead head = found.get();
        if (head.getRetiredKeys() > site.federation().changesOfKeys()) {
            return needsAnotherFile("a site's key was replaced after this federation's file was made");
        }
        Optional<String> notTakenIn = contents.unknown().stream().findFirst();
        if (notTakenIn.isPresent()) {
            return needsAnotherFile(
                    "its decision on " + notTakenIn.get() + " does not verify under this federation's file");
        }
        // Files may be missing from the store, if other stores have made up for exactly those.
        if (!holdsAllThatWasSaved(head, contents) && site.log().fingerprint() != head.getFingerprint()) {
            if (!head.getCopied()) {
                return notWhole("it has lost decisions");
            }
            // The backup of a running site may have a later head than files. It is an old copy like any other, but once
            // later names are known, the fingerprint cannot show that the register has all that the head counts.
            if (site.log().size() <= head.getSaved() && !site.disk().acceptsOldStores()) {
                return notWhole("it has lost decisions; it is a copy, so if no other store has them,"
                        + " `quorate site rebuild --accept-old-stores` gives them up");
            }
        }
        if (site.disk().acceptsOldStores()) {
            return new StoreVerdict(Memory.READ_FROM_STORE, "counts as whole");
        }
        if (head.getOfEarlierRelease()) {
            return notWhole(
                    "it was last run by an earlier release, and release 0.1.0 may have bound names without storing"
                            + " them; if the sites never went back to 0.1.0, use `quorate site rebuild --accept-old-stores`");
        }
        return head.getCopied()
                ? new StoreVerdict(Memory.READ_FROM_COPY, "is a copy, as from a backup")
                : new StoreVerdict(Memory.READ_FROM_STORE, "is whole");
    }

    /** For a store that has not shown its head since the start. */
    static StoreVerdict failing(String error) {
        return new StoreVerdict(Memory.UNPROVEN, FAILS + " (" + error + ")");
    }

    boolean isFailure() {
        return description.startsWith(FAILS);
    }

    /** A head is written beside new decisions, so one of those may make up the number in place of a lost one. */
    private static boolean holdsAllThatWasSaved(RegisterHead head, Contents contents) {
        return (contents.count() == head.getSaved() && head.hasSavedFingerprint())
                ? contents.fingerprint() == head.getSavedFingerprint()
                : contents.count() >= head.getSaved();
    }

    private static StoreVerdict needsAnotherFile(String reason) {
        return notWhole(reason + "; install the latest file and keys, move state/journal.db* away, and rebuild again");
    }

    private static StoreVerdict notWhole(String reason) {
        return new StoreVerdict(Memory.UNPROVEN, "is not whole (" + reason + ")");
    }
}
