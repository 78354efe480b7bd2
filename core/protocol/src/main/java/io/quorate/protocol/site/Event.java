package io.quorate.protocol.site;

import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.StoreEvent;
import java.util.Optional;

/** What happens to a site, other than a client's call and the passing of time. */
public sealed interface Event {
    /** TLS has shown that {@code from} is the sender. Its content may be anything. */
    record FromPeer(String from, PeerMessage message) implements Event {}

    /** A new connection to the engine, which may be the old process or a fresh one. */
    record EngineAttached() implements Event {}

    /** Commands are dropped from now until the next {@link EngineAttached}. */
    record EngineDetached(String reason) implements Event {}

    record FromEngine(EngineEvent event) implements Event {}

    record FromStore(StoreEvent event) implements Event {}

    /** What the site's operator approves for the next epoch. After a start it is unknown. */
    record FromOperator(Optional<EpochPlan> plan) implements Event {}

    /**
     * The shell has counted the sealed files. It began after {@link SiteCore#planStanding} had shown this approval as pending.
     *
     * @param obstacle why they are not ready for its plan
     */
    record SealsCounted(PlanApproval approval, Optional<String> obstacle) implements Event {}
}
