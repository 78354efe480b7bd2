package io.quorate.protocol.job;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Blame;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.Machines;
import io.quorate.protocol.wire.TrustRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * This site's evidence against sites and against its own machines, kept across jobs. It changes who
 * works first, and never what is believed.
 */
public final class Trust {
    private static final String KEY = "trust";

    /** A demerit is forgotten after so many later jobs, which is how a site earns its way back. */
    static final int JOBS_TO_FORGET = 5;

    /** Starts the reason of each demerit that is not for an absence. */
    static final String OUTVOTED = "lost the vote on ";

    /** One machine in so many may be in quarantine: more bad ones than that point to another cause. */
    private static final int MACHINES_PER_QUARANTINE = 4;

    private final Context context;
    private final List<Blame> demerits;
    private final List<Blame> quarantines;
    private final Set<String> forgivenJobs = new HashSet<>();
    private SortedSet<String> aliveMachines = new TreeSet<>();
    private Set<String> releasedMachines = Set.of();
    private Set<String> machinesReadingKeys = Set.of();
    private Set<String> machinesExposingStore = Set.of();
    private String shortage = "";
    private Map<String, String> machineProblems = Map.of();

    public Trust(Context context, Recovered journal) {
        this.context = context;
        TrustRecord record = journal.read(KEY, TrustRecord.parser()).orElse(TrustRecord.getDefaultInstance());
        demerits = new ArrayList<>(record.getDemeritsList());
        quarantines = new ArrayList<>(record.getQuarantinesList());
    }

    /** At most one for each site and job. */
    void demerit(String site, String jobId, String reason) {
        if (demerits.stream()
                .noneMatch(
                        old -> old.getSubject().equals(site) && old.getJobId().equals(jobId))) {
            demerits.add(blame(site, jobId, reason).setJobsLeft(JOBS_TO_FORGET).build());
            save();
        }
    }

    /** The level has risen, for which every site had to be away. No site can bring that about alone. */
    public void forgetAbsences() {
        if (demerits.removeIf(demerit -> !demerit.getReason().startsWith(OUTVOTED))) {
            save();
        }
    }

    /** Oldest first. */
    public List<Blame> demeritsOf(String site) {
        return demerits.stream()
                .filter(demerit -> demerit.getSubject().equals(site))
                .toList();
    }

    public void jobEnded(String jobId) {
        forgivenJobs.remove(jobId);
        if (!demerits.isEmpty()) {
            demerits.replaceAll(old -> old.getJobId().equals(jobId)
                    ? old
                    : old.toBuilder().setJobsLeft(old.getJobsLeft() - 1).build());
            demerits.removeIf(demerit -> demerit.getJobsLeft() == 0);
            save();
        }
    }

    /** Returns what was done about the machine, as a sentence. */
    String quarantine(String machine, String jobId, String reason) {
        if (quarantineOf(machine).isPresent()) {
            return "Machine " + machine + " is already in quarantine.";
        }
        if (aliveMachines.stream()
                .allMatch(other -> other.equals(machine) || quarantineOf(other).isPresent())) {
            return "Machine " + machine + " stays in use, as the site has no other.";
        }
        long held = aliveMachines.stream()
                .filter(other -> quarantineOf(other).isPresent())
                .count();
        if (held >= Math.max(1, aliveMachines.size() / MACHINES_PER_QUARANTINE)) {
            return "Machine " + machine + " stays in use, as a quarter of the site is in quarantine.";
        }
        quarantines.add(blame(machine, jobId, reason).build());
        quarantinesChanged();
        return "Machine " + machine + " is put in quarantine.";
    }

    /** Whether the engine would run a task on any machine but these. */
    public boolean hasMachineBeside(List<String> machines) {
        return aliveMachines.isEmpty()
                || aliveMachines.stream()
                        .anyMatch(other -> !machines.contains(other)
                                && !machineProblems.containsKey(other)
                                && quarantineOf(other).isEmpty());
    }

    /** The machines that are in quarantine now. */
    public Set<String> quarantined() {
        return quarantines.stream().map(Blame::getSubject).collect(Collectors.toSet());
    }

    public boolean release(String machine) {
        boolean released =
                quarantines.removeIf(quarantine -> quarantine.getSubject().equals(machine));
        if (released) {
            quarantinesChanged();
        }
        return released;
    }

    /**
     * Ends every quarantine if these are all the machines that it leaves. A machine that erred once may
     * be the only one that can still do a task, and goes back into quarantine if it errs again.
     */
    boolean releaseAllIfLeftWith(List<String> machines) {
        boolean released = !hasMachineBeside(machines)
                && quarantines.removeIf(quarantine -> aliveMachines.contains(quarantine.getSubject()));
        if (released) {
            quarantinesChanged();
        }
        return released;
    }

    /** The job turned out not to repeat itself, so losing one of its votes was nobody's fault. */
    void forgive(String jobId) {
        forgivenJobs.add(jobId);
        demerits.removeIf(demerit -> demerit.getJobId().equals(jobId));
        quarantines.removeIf(quarantine -> quarantine.getJobId().equals(jobId));
        quarantinesChanged();
    }

    boolean isForgiven(String jobId) {
        return forgivenJobs.contains(jobId);
    }

    public void machinesAlive(List<String> machines) {
        aliveMachines = new TreeSet<>(machines);
    }

    /** For people only: which live machines have no executor just now, and why the cluster provides none, if it does not. */
    public void allocation(List<String> released, String shortage) {
        this.releasedMachines = Set.copyOf(released);
        this.shortage = shortage;
    }

    /** For people only. The engine decides whether such a machine gets tasks. */
    public void machinesReadingKeys(List<String> machines) {
        machinesReadingKeys = Set.copyOf(machines);
    }

    public void machinesExposingStore(List<String> machines) {
        machinesExposingStore = Set.copyOf(machines);
    }

    public void machineProblems(Map<String, String> byName) {
        machineProblems = byName;
    }

    /** Why no machine can run a task; empty if one can. */
    public Optional<String> whyNoMachineWorks() {
        if (aliveMachines.isEmpty()) {
            return Optional.of("its engine has no machine" + (shortage.isEmpty() ? "" : ": " + shortage));
        }
        String first = aliveMachines.first();
        return machineProblems.keySet().containsAll(aliveMachines)
                ? Optional.of("no machine can run a task; on " + first + ", " + machineProblems.get(first))
                : Optional.empty();
    }

    public void tellEngine() {
        Machines.Builder machines = Machines.newBuilder();
        quarantines.forEach(quarantine -> machines.addNames(quarantine.getSubject()));
        context.outbox()
                .command(EngineCommand.newBuilder().setQuarantine(machines).build());
    }

    public List<MachineView> machines() {
        SortedSet<String> names = new TreeSet<>(aliveMachines);
        quarantines.forEach(quarantine -> names.add(quarantine.getSubject()));
        return names.stream()
                .map(name -> MachineView.newBuilder()
                        .setName(name)
                        .setAlive(aliveMachines.contains(name))
                        .setReleased(releasedMachines.contains(name))
                        .setReadsKeys(aliveMachines.contains(name) && machinesReadingKeys.contains(name))
                        .setExposesStore(aliveMachines.contains(name) && machinesExposingStore.contains(name))
                        .setProblem(aliveMachines.contains(name) ? machineProblems.getOrDefault(name, "") : "")
                        .setQuarantineReason(
                                quarantineOf(name).map(Blame::getReason).orElse(""))
                        .build())
                .toList();
    }

    private Optional<Blame> quarantineOf(String machine) {
        return quarantines.stream()
                .filter(quarantine -> quarantine.getSubject().equals(machine))
                .findFirst();
    }

    private static Blame.Builder blame(String subject, String jobId, String reason) {
        return Blame.newBuilder().setSubject(subject).setJobId(jobId).setReason(reason + " in job " + jobId);
    }

    private void quarantinesChanged() {
        save();
        tellEngine();
    }

    private void save() {
        context.outbox()
                .save(
                        KEY,
                        TrustRecord.newBuilder()
                                .addAllDemerits(demerits)
                                .addAllQuarantines(quarantines)
                                .build());
    }
}
