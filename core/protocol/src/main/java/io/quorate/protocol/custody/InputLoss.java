package io.quorate.protocol.custody;

import io.quorate.protocol.wire.OwedInput;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Whether a site that lacks one dataset may call itself ready. A dataset that it held, or may have held, is <em>owed</em>
 * until the site has it again, or 2f+1 peers have said since its start that they do. So many can lose f more and still
 * run a job. A site that holds the dataset or owes nothing is ready whatever its peers say.
 */
final class InputLoss {
    static final String KEY = "custody/owed-input/";

    enum State {
        MADE_UP,
        /** The store has not been listed, or the peers have not answered. This passes by itself. */
        UNCONFIRMED,
        /** Too few sites hold the dataset, and only a client can send it again. */
        TOO_FEW_HOLDERS
    }

    private final CustodyContext site;
    private final BoundDataset dataset;
    private final Set<String> heard = new HashSet<>();
    private final TimerQueue.Timer reviewing;
    private boolean owed;
    private boolean checked;
    private boolean lacking;
    private long lackingSinceMillis;

    /**
     * @param recovered what the journal says, without which a site owes what it has signed for
     * @param atStart the dataset was bound before this site started, so its disk may have been replaced since
     */
    InputLoss(CustodyContext site, BoundDataset dataset, Optional<OwedInput> recovered, boolean atStart) {
        this.site = site;
        this.dataset = dataset;
        this.owed = recovered.map(OwedInput::getOwed).orElse(dataset.isSignedBy(site.self()));
        this.checked = !atStart;
        this.reviewing = site.timers().timer(this::review);
    }

    /** The journal that would tell is lost. */
    void mayHaveBeenHeld() {
        setOwed(true);
    }

    /** Whether the site has looked for the dataset in the store that it has now, if only to sign for it. */
    boolean isChecked() {
        return checked;
    }

    void storeReplaced() {
        checked = false;
    }

    /** The store has been looked at. */
    void found(boolean isHeld) {
        checked = true;
        if (isHeld && !owed) {
            setOwed(true);
            // Only the journal tells of this debt, so a rollback to before it must show.
            site.host().advanceMark();
        } else if (!isHeld && !lacking) {
            lackingSinceMillis = site.nowMillis();
            reviewing.after(settlingMillis());
        }
        lacking = !isHeld;
    }

    void heardFrom(String peer) {
        heard.add(peer);
        if (owed && lacking) {
            reviewing.within(settlingMillis());
        }
    }

    void purged() {
        reviewing.cancel();
        owed = false;
        site.outbox().erase(key());
    }

    State state() {
        if (!owed || !dataset.isNeeded() || (checked && !lacking)) {
            return State.MADE_UP;
        }
        return !checked || hasEnoughHolders() || awaitsAnswers() ? State.UNCONFIRMED : State.TOO_FEW_HOLDERS;
    }

    /** Statements are too old to go by, and a silent peer may be getting a new disk. */
    long holders() {
        return heard.stream()
                .filter(peer -> dataset.isWholeAt(peer) && !site.host().isSilent(peer))
                .count();
    }

    private boolean hasEnoughHolders() {
        return holders() > 2L * site.federation().faults();
    }

    private boolean awaitsAnswers() {
        return site.nowMillis() < lackingSinceMillis + site.allowances(2)
                && site.peers().stream()
                        .anyMatch(peer -> !heard.contains(peer) && !site.host().isSilent(peer));
    }

    private void review() {
        if (!owed || !lacking || !dataset.isNeeded()) {
            return;
        }
        if (hasEnoughHolders()) {
            setOwed(false);
        } else {
            // A holder that was silent says nothing new when it is back.
            reviewing.after(site.allowances(1));
        }
    }

    /** Two sites that find a loss at the same moment must hear of each other's before either counts. */
    private long settlingMillis() {
        return 2 * site.timing().heartbeatMillis();
    }

    private void setOwed(boolean isOwed) {
        if (owed != isOwed) {
            owed = isOwed;
            site.outbox().save(key(), OwedInput.newBuilder().setOwed(owed).build());
        }
    }

    private String key() {
        return KEY + dataset.name() + "/";
    }
}
