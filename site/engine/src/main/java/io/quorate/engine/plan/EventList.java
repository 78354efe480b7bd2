package io.quorate.engine.plan;

import io.quorate.protocol.wire.EngineEvent;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Events in their order, of which some are built only when they are read. So the planner need not be held for the reports of kept maps. */
public final class EventList extends AbstractList<EngineEvent> {
    private record Built(EngineEvent get) implements Supplier<EngineEvent> {}

    private List<Supplier<EngineEvent>> events = new ArrayList<>();

    @Override
    public void add(int index, EngineEvent event) {
        events.add(index, new Built(event));
    }

    /** Any thread may build it, at any time. */
    void addUnbuilt(Supplier<EngineEvent> event) {
        events.add(event);
    }

    /** All but the reports of outputs that were there already. */
    public Stream<EngineEvent> built() {
        return events.stream().filter(Built.class::isInstance).map(Supplier::get);
    }

    @Override
    public EngineEvent get(int index) {
        return events.get(index).get();
    }

    @Override
    public int size() {
        return events.size();
    }

    @Override
    public void clear() {
        events = new ArrayList<>();
    }

    /** Leaves this one empty. */
    EventList take() {
        EventList taken = new EventList();
        taken.events = events;
        clear();
        return taken;
    }
}
