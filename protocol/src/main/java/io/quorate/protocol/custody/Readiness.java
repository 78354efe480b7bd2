package io.quorate.protocol.custody;

import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.CustodyView;
import io.quorate.protocol.wire.LossesMadeUp;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up every job's {@link Loss}: whether another site may now be lost, and if not, what this one waits for. */
final class Readiness {
    private static final String KEY = "custody/made-up";

    private final Surroundings site;
    private final boolean journalWasLost;
    private final SortedMap<String, Loss.State> awaited = new TreeMap<>();
    private final SortedMap<String, Loss.State> givenUp = new TreeMap<>();
    private boolean started;
    private boolean saved;

    Readiness(Surroundings site, Recovered journal) {
        this.site = site;
        this.saved = journal.read(KEY, LossesMadeUp.parser()).isPresent();
        this.journalWasLost = !saved;
    }

    /** Also after a restart, if the site had not made up for the loss by then. */
    boolean journalWasLost() {
        return journalWasLost;
    }

    /** Every job that was committed before the start has been reported. */
    void start() {
        started = true;
        saveOnceMadeUp();
    }

    void report(String jobId, Loss.State state) {
        awaited.remove(jobId);
        givenUp.remove(jobId);
        switch (state) {
            case UNCHECKED, UNCONFIRMED, RESTORING -> awaited.put(jobId, state);
            case UNRECOVERABLE, OVERDUE -> givenUp.put(jobId, state);
            case MADE_UP -> {}
        }
        saveOnceMadeUp();
    }

    void describe(CustodyView.Builder view) {
        List<String> waits = new ArrayList<>();
        describe(awaited, Loss.State.UNCHECKED, "it is checking its copy of the output of %s", waits);
        describe(awaited, Loss.State.UNCONFIRMED, "it is asking its peers who holds the output of %s", waits);
        describe(awaited, Loss.State.RESTORING, "the output of %s has too few copies", waits);
        view.setRestoring(String.join("; ", waits));

        List<String> losses = new ArrayList<>();
        describe(
                givenUp,
                Loss.State.UNRECOVERABLE,
                "output of %s is lost: no site that answers has a copy, or the input to recompute it from",
                losses);
        describe(
                givenUp,
                Loss.State.OVERDUE,
                "no longer waits for the output of %s, which nobody restores; take no other site down",
                losses);
        view.addAllGivenUp(losses);
    }

    private static void describe(
            SortedMap<String, Loss.State> jobs, Loss.State state, String sentence, List<String> sentences) {
        List<String> ids =
                jobs.keySet().stream().filter(id -> jobs.get(id) == state).toList();
        if (!ids.isEmpty()) {
            String others = ids.size() > 1 ? " and " + (ids.size() - 1) + " more" : "";
            sentences.add(sentence.replace("%s", "job " + ids.get(0) + others));
        }
    }

    private void saveOnceMadeUp() {
        if (started && !saved && awaited.isEmpty()) {
            saved = true;
            site.outbox().save(KEY, LossesMadeUp.getDefaultInstance());
        }
    }
}
