package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;

/** What all of a site's jobs share. */
record Surroundings(Context context, Presence presence, Trust trust, History history, Jobs.Host host) {
    Surroundings with(Context other) {
        return new Surroundings(other, presence, trust, history, host);
    }
}
