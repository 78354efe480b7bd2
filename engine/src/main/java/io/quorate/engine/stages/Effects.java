package io.quorate.engine.stages;

import io.quorate.protocol.wire.EngineEvent;
import java.util.ArrayList;
import java.util.List;

/** What the shell must do: submit these stages in this order, and send these events to the coordinator. */
public record Effects(List<Stage> stages, List<EngineEvent> events) {
    Effects() {
        this(new ArrayList<>(), new ArrayList<>());
    }
}
