package io.quorate.transport;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.Context;
import io.quorate.protocol.model.ClientRole;

/** Who made a call, as proved by TLS. */
public record Caller(String name, Kind kind) {
    static final Context.Key<Caller> KEY = Context.key("quorate caller");
    static final Context.Key<ClientRole> ROLE = Context.keyWithDefault("quorate role", ClientRole.REVOKED);

    public enum Kind {
        SITE,
        CLIENT
    }

    /** For the handlers of a server from {@link Servers}. */
    public static Caller current() {
        Caller caller = KEY.get();
        checkState(caller != null, "no call is being handled on this thread");
        return caller;
    }

    /** The role of the client whose call is being handled on this thread. */
    public static ClientRole currentRole() {
        return ROLE.get();
    }
}
