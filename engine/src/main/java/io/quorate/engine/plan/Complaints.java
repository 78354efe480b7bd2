package io.quorate.engine.plan;

import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Mended;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What follows when a reduce cannot read a block: its holder audits it, and what proves damaged is made again. */
final class Complaints {
    // A reduce that meets so many unreadable blocks in a row is answered with trouble, so that the
    // coordinator hears of it and slows the retries down.
    static final int MOST_COMPLAINTS = 8;
    // A block that is sound on its disk, yet reaches no reader so many times, is made again elsewhere.
    static final int MOST_VAIN_AUDITS = 3;

    private final OpenedJob job;
    private final TaskLayout layout;
    private final Rounds rounds;
    private final Consumer<EngineEvent> events;
    private final List<Audit> audits = new ArrayList<>();
    private final Map<Integer, Integer> complaintsInARow = new HashMap<>();
    private final Map<Integer, String> complainers = new HashMap<>();
    private final Map<Long, Integer> vainAudits = new HashMap<>();

    Complaints(OpenedJob job, Rounds rounds, Consumer<EngineEvent> events) {
        this.job = job;
        this.layout = job.layout();
        this.rounds = rounds;
        this.events = events;
    }

    /** False if the reduce has complained too often, and the caller must end it. */
    boolean takeUp(Outcome.Unreadable complaint, Bundle bundle, Machine reader) {
        int task = complaint.task();
        if (complaintsInARow.merge(task, 1, Integer::sum) > MOST_COMPLAINTS) {
            return false;
        }
        Edition.Source source = bundle.upstream().sources().stream()
                .filter(each -> each.bundle() == complaint.bundle())
                .findFirst()
                .orElseThrow();
        if (stillHeld(source).isEmpty()) {
            rounds.queueOf(task).putBack(task);
        } else {
            // The reduce counts as running until the audit ends.
            complainers.put(task, reader.name());
            audits.add(new Audit(job, bundle.round() - 1, source, layout.indexOf(task)));
        }
        return true;
    }

    /** The task has ended, so its next complaint is a first one. */
    void forget(int task) {
        complaintsInARow.remove(task);
    }

    List<Audit> takeAudits() {
        List<Audit> taken = List.copyOf(audits);
        audits.clear();
        return taken;
    }

    void auditEnded(Audit audit, Report report) {
        int reduce = layout.first(audit.round() + 1) + audit.partition();
        String reader = complainers.remove(reduce);
        rounds.queueOf(reduce).putBack(reduce);
        if (!(report instanceof Report.Audited audited)) {
            return;
        }
        Edition.Source source = audit.source();
        if (!audited.damaged().isEmpty()) {
            String blamed = audited.altered() ? source.holder().name() : "";
            stillHeld(source).stream()
                    .filter(audited.damaged()::contains)
                    .forEach(task -> mend(task, source.holder(), audited.description(), blamed));
            return;
        }
        rounds.queueOf(reduce).avoid(reduce, List.of(reader));
        if (vainAudits.merge(source.bundle(), 1, Integer::sum) >= MOST_VAIN_AUDITS) {
            String description =
                    "reduces cannot fetch its segments from " + source.holder().name();
            stillHeld(source).forEach(task -> mend(task, source.holder(), description, ""));
        }
    }

    private List<Integer> stillHeld(Edition.Source source) {
        return source.tasks().stream()
                .filter(task -> rounds.outputsOf(task).holdsIn(task, source.bundle()))
                .toList();
    }

    private void mend(int task, Machine holder, String description, String blamed) {
        rounds.outputsOf(task).discard(task);
        rounds.queueOf(task).ask(task, true, List.of(holder.name()));
        events.accept(EngineEvent.newBuilder()
                .setMended(Mended.newBuilder()
                        .setJobId(job.id())
                        .setTask(task)
                        .setDescription(description)
                        .setMachineAtFault(blamed))
                .build());
    }
}
