package io.quorate.protocol.job;

import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Incident;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/** Turns what goes wrong in one stripe into blame, and into sentences for {@code quorate explain}. */
public final class IncidentRecorder {
    private final BoundStripe job;
    private final JobClock clock;
    private final Trust trust;
    private final History history;
    private final BitSet disputed = new BitSet();
    private final Map<String, BitSet> lost = new HashMap<>();

    public IncidentRecorder(BoundStripe job, JobClock clock, Trust trust, History history) {
        this.job = job;
        this.clock = clock;
        this.trust = trust;
        this.history = history;
    }

    public void ofJob(String sentence) {
        history.note(job.id(), incident(Incident.Kind.NOTE, sentence).build());
    }

    public void takeover(String self, String reason) {
        String sentence = "Site " + self + " takes over"
                + (job.inWords().isEmpty() ? " from its own input" : job.inWords()) + ": " + reason + ".";
        history.note(job.id(), incident(Incident.Kind.TAKEOVER, sentence).build());
    }

    public void ofTask(int task, String predicate) {
        ofTask(task, "", predicate);
    }

    public void ofTask(int task, String machine, String predicate) {
        String name = job.describe(task);
        String sentence = Character.toUpperCase(name.charAt(0)) + name.substring(1) + " " + predicate;
        history.noteOfTask(
                job.id(),
                incident(Incident.Kind.TASK, sentence)
                        .setTask(job.idOf(task).number())
                        .setMachine(machine)
                        .build());
    }

    private Incident.Builder incident(Incident.Kind kind, String sentence) {
        Incident.Builder incident = Incident.newBuilder()
                .setAfterMillis(clock.millis())
                .setKind(kind)
                .setText(sentence);
        return job.stripes().count() == 1 ? incident : incident.setStripe(job.stripe());
    }

    public void countDispute(int task) {
        disputed.set(task);
    }

    public int disputes() {
        return disputed.cardinality();
    }

    /** Not a copy, like the next. */
    public BitSet disputed() {
        return disputed;
    }

    public BitSet lostBy(String site) {
        return lost.computeIfAbsent(site, any -> new BitSet());
    }

    public void siteLost(String site, int task, TaskResult agreed, SortedSet<String> winners) {
        BitSet tasks = lostBy(site);
        if (tasks.get(task)) {
            return;
        }
        tasks.set(task);
        countDispute(task);
        ofTask(
                task,
                "is agreed as %s by sites %s. Site %s voted otherwise, and is outvoted."
                        .formatted(Texts.digest(agreed.getDigest()), Texts.list(winners), site));
        demerit(site, Trust.OUTVOTED + job.describe(task));
    }

    /**
     * The attempt read the agreed input and still gave another result. Its digest is not shown: whoever reads it could find
     * the error, and foresee the machine's next.
     */
    public void attemptLost(Attempt attempt, TaskResult agreed) {
        FailureKind failure = attempt.getResult().getFailure();
        // Running out of memory or time shows a machine to be weak, not wrong.
        if (failure == FailureKind.FAILURE_KIND_NONE
                || failure == FailureKind.FAILURE_KIND_EXCEPTION
                || failure == FailureKind.FAILURE_KIND_INVALID_INPUT) {
            machineAtFault(
                    attempt.getMachine(),
                    attempt.getTask(),
                    "gave another result on machine %s, not the agreed %s."
                            .formatted(attempt.getMachine(), Texts.digest(agreed.getDigest())));
        }
    }

    public void machineAtFault(String machine, int task, String predicate) {
        String consequence = trust.isForgiven(job.id())
                ? ""
                : " " + trust.quarantine(machine, job.id(), "spoiled " + job.describe(task));
        ofTask(task, machine, predicate + consequence);
    }

    /** The task has long got nowhere on these machines. */
    public void machinesExhausted(int task, List<String> machines) {
        if (trust.releaseAllIfLeftWith(machines)) {
            ofTask(
                    task,
                    "gets nowhere on " + Texts.list(machines) + ", so the machines in quarantine get another chance.");
        }
    }

    public void demerit(String site, String reason) {
        if (!trust.isForgiven(job.id())) {
            trust.demerit(site, job.id(), reason);
        }
    }

    public void nondeterministic(int task) {
        if (!trust.isForgiven(job.id())) {
            trust.forgive(job.id());
            ofJob("The job looks nondeterministic: " + job.describe(task)
                    + " does not repeat itself at any site. No site or machine is blamed.");
        }
    }

    public void mended(Mended mended) {
        String predicate = "has a damaged segment, and is run again: " + mended.getDescription() + ".";
        String disk = mended.getMachineWithDiskError();
        if (!disk.isEmpty()) {
            String cause = "met a disk error on machine " + disk + ", which this job avoids for a minute: ";
            ofTask(mended.getTask(), disk, cause + mended.getDescription() + ".");
        } else if (mended.getMachineAtFault().isEmpty()) {
            ofTask(mended.getTask(), predicate);
        } else {
            machineAtFault(mended.getMachineAtFault(), mended.getTask(), predicate);
        }
    }
}
