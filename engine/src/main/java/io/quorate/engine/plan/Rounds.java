package io.quorate.engine.plan;

import io.quorate.protocol.model.TaskLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** All that is known of each of one job's rounds. Round 0 is the maps. */
final class Rounds {
    record Round(TaskQueue queue, RoundOutputs outputs, Pace pace, Runners runners) {}

    private final TaskLayout layout;
    private final List<Round> rounds = new ArrayList<>();

    Rounds(TaskLayout layout) {
        this.layout = layout;
        for (int round = 0; round <= layout.lastRound(); round++) {
            boolean last = round == layout.lastRound();
            rounds.add(new Round(
                    new TaskQueue(),
                    new RoundOutputs(layout.first(round), layout.size(round), last),
                    new Pace(last ? 0 : layout.size(round + 1)),
                    new Runners()));
        }
    }

    int size() {
        return rounds.size();
    }

    Round get(int round) {
        return rounds.get(round);
    }

    void forEach(Consumer<Round> action) {
        rounds.forEach(action);
    }

    TaskQueue queueOf(int task) {
        return get(layout.roundOf(task)).queue();
    }

    RoundOutputs outputsOf(int task) {
        return get(layout.roundOf(task)).outputs();
    }
}
