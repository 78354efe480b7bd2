package io.quorate.engine.plan;

import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Mended;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What follows when a reduce's input is damaged, incomplete or out of reach: the outputs of the run that wrote it are
 * made again, on another machine.
 *
 * <p>Damage that one other machine has seen may be that machine's own, or the network's. So the reduce first moves. The
 * holder is blamed only if it sees the damage itself, or if two machines do.
 */
final class ReadFailures {
    private final JobHandle job;
    private final PlannerEffects effects;
    private final Map<RoundState, Replacements> replacements = new HashMap<>();
    private final Set<Integer> failedReaders = new HashSet<>();

    /** The unfinished reduces for which incomplete outputs have been replaced. */
    private final Set<Integer> lackedInput = new HashSet<>();

    /** By run, the first machine that found its output damaged. */
    private final Map<Long, String> firstReaders = new HashMap<>();

    ReadFailures(JobHandle job, PlannerEffects effects) {
        this.job = job;
        this.effects = effects;
    }

    /** Notes that this reduce could not read the round's outputs, and returns how often those have been replaced. */
    Replacements readerFailed(RoundState round, int task) {
        failedReaders.add(task);
        return replacementsOf(round);
    }

    /** The reduce has read all of its input. If it had failed to before, the replacements have helped. */
    void readerSucceeded(RoundState round, int task) {
        lackedInput.remove(task);
        if (failedReaders.remove(task)) {
            replacements.remove(round);
        }
    }

    private Replacements replacementsOf(RoundState round) {
        return replacements.computeIfAbsent(round, any -> new Replacements());
    }

    /**
     * Spark reads every file of a shuffle, wanted or not, and stops at the first that it cannot read. So if it has not
     * helped to replace what a reduce lacked, the whole round is replaced, and its shuffles are read no more.
     */
    List<Long> runsToReplace(RoundState round, int task, TaskReport.InputMissing missing) {
        List<Long> runs = round.runsWrittenBy(Set.copyOf(missing.upstreamRuns()));
        return !runs.isEmpty() && !lackedInput.add(task) ? round.runs() : runs;
    }

    /**
     * Has the run's outputs made again, unless another machine should try to read them first.
     *
     * @param altered whether bytes failed their checksum, as opposed to being absent
     */
    boolean needsAnotherReader(RoundState round, long run, String reader, boolean altered, String description) {
        Optional<String> holder = round.holderOf(run).map(MachineInfo::name);
        if (holder.isEmpty()) {
            return false;
        }
        boolean blamed = altered;
        if (altered && !reader.equals(holder.get())) {
            String firstReader = firstReaders.putIfAbsent(run, reader);
            if (firstReader == null) {
                return true;
            }
            blamed = !firstReader.equals(reader);
        }
        replace(round, run, holder.get(), blamed, description);
        return false;
    }

    void fetchFailed(RoundState round, long writer, ExecutorRegistry executors) {
        for (long run : round.runsWrittenBy(Set.of(writer))) {
            round.holderOf(run)
                    .filter(executors::isAlive)
                    .ifPresent(holder -> replace(round, run, holder.name(), false, "Spark could not fetch a block"));
        }
    }

    /** Has the wanted outputs of this run made again, if possible on another machine. */
    void replace(RoundState round, long run, String holder, boolean blamed, String description) {
        for (int task : round.tasksOf(run)) {
            replacementsOf(round).count(task);
            round.discard(task);
            round.ask(task, new TaskSet.Request(true, Set.of(holder)));
            Mended.Builder mended = Mended.newBuilder()
                    .setJobId(job.id())
                    .setDescription("in the shuffle file on " + holder + " that holds its output, " + description)
                    .setMachineAtFault(blamed ? holder : "");
            for (int stripe : round.stripes()) {
                mended.setTask(job.jobTask(task, stripe));
                effects.events().add(EngineEvent.newBuilder().setMended(mended).build());
            }
        }
    }
}
