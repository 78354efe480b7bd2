package io.quorate.protocol.voting;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The tasks of one stripe that the engine owes an answer for. */
final class EngineRequests {
    private final BoundJob job;
    private final EngineCommands commands;
    private final BitSet unanswered = new BitSet();

    EngineRequests(BoundJob job, EngineCommands commands) {
        this.job = job;
        this.commands = commands;
    }

    void ask(int task, boolean again, List<String> avoidMachines) {
        unanswered.set(task);
        commands.ask(job.jobTask(task), again, avoidMachines);
    }

    void answered(int task) {
        unanswered.clear(task);
    }

    boolean isUnanswered(int task) {
        return unanswered.get(task);
    }

    boolean isRoundAnswered(int round) {
        int next = unanswered.nextSetBit(job.layout().first(round));
        return next < 0 || next >= job.layout().end(round);
    }

    /** Whether every task below {@code end} is answered, but for those that are excused. */
    boolean isAnsweredBelow(int end, BitSet excused) {
        return unanswered.stream().takeWhile(task -> task < end).allMatch(excused::get);
    }

    /** Why the tasks that are asked for do not reach the engine. */
    Optional<String> suspension() {
        return commands.suspension();
    }

    void connectionLost() {
        unanswered.clear();
    }
}
