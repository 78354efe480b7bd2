package io.quorate.transport;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.Context;

/** Who made a call, as proved by TLS. */
public record Caller(String name, Kind kind) {
    static final Context.Key<Caller> KEY = Context.key("quorate caller");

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
}
