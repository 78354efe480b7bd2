package io.quorate.engine.plan;

import java.util.ArrayList;
import java.util.List;

/** What the shell must do: ask Spark for these slots, send these events to the coordinator, and forget these runs. */
public record PlannerEffects(List<SlotRequest> slots, EventList events, List<Long> endedRuns) {
    PlannerEffects() {
        this(new ArrayList<>(), new EventList(), new ArrayList<>());
    }

    /** Leaves this one empty. */
    PlannerEffects take() {
        PlannerEffects taken = new PlannerEffects(List.copyOf(slots), events.take(), List.copyOf(endedRuns));
        slots.clear();
        endedRuns.clear();
        return taken;
    }
}
