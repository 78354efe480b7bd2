package io.quorate.faults.coordinator;

import io.quorate.protocol.core.Effects;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.RegisterMessage.OpenInstances;
import java.util.List;

/** Tells each peer that catches up that the job IDs {@code future-1} to {@code future-9} are being decided. */
record InventedNames(Plot plot) implements Deceit {
    private static final int IDS = 9;

    @Override
    public void distort(Effects effects, long nowMillis) {
        effects.messages()
                .replaceAll(envelope -> envelope.message().getRegister().hasOpenInstances()
                                && plot.lie().isAimedAt(envelope.to())
                        ? withNames(envelope)
                        : envelope);
    }

    private Effects.Envelope withNames(Effects.Envelope honest) {
        PeerMessage.Builder message = honest.message().toBuilder();
        OpenInstances.Builder page = message.getRegisterBuilder().getOpenInstancesBuilder();
        for (String kind : List.of(Names.JOB, Names.OUTCOME)) {
            for (int id = 1; id <= IDS; id++) {
                page.addInstancesBuilder().getStandingBuilder().setName(kind + "future-" + id);
            }
        }
        plot.note("told " + honest.to() + " that future job IDs are open");
        return new Effects.Envelope(honest.to(), message.build());
    }
}
