package io.quorate.faults.coordinator;

import io.quorate.faults.control.TaskPlace;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Works at full speed, but never finishes one task of each job: the first that fits the order. */
final class Stall implements Deceit {
    private final Plot plot;
    private final Map<String, Integer> stalledTasks = new HashMap<>();
    private final List<Event> held = new ArrayList<>();

    Stall(Plot plot) {
        this.plot = plot;
    }

    @Override
    public Optional<Event> admit(Event event) {
        if (event instanceof Event.EngineAttached || event instanceof Event.EngineDetached) {
            // The core asks a new connection for its tasks again, and must not hear from the old one.
            held.clear();
        } else if (event instanceof Event.FromEngine fromEngine
                && fromEngine.event().hasAttempt()
                && isStalled(fromEngine.event().getAttempt())) {
            held.add(event);
            return Optional.empty();
        }
        return Optional.of(event);
    }

    @Override
    public void end(Effects effects, long nowMillis) {
        held.forEach(event -> plot.core().handle(event, nowMillis));
    }

    private boolean isStalled(Attempt attempt) {
        if (!stalledTasks.containsKey(attempt.getJobId())) {
            Optional<TaskPlace> place = KnownJob.running(attempt.getJobId(), plot.core())
                    .map(job -> job.placeOf(attempt.getTask()))
                    .filter(each -> plot.lie().tasks().matches(each, System.currentTimeMillis()));
            if (place.isEmpty()) {
                return false;
            }
            stalledTasks.put(attempt.getJobId(), attempt.getTask());
            plot.note("never finishes " + place.get());
        }
        return stalledTasks.get(attempt.getJobId()) == attempt.getTask();
    }
}
