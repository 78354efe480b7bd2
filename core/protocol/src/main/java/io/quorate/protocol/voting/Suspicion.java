package io.quorate.protocol.voting;

import java.util.List;

/**
 * Why a standby should work on a stripe: one cell of the table in {@link Takeovers}. {@link Findings} words it.
 *
 * @param isFirm whether it calls for a takeover, and not only for a head start
 * @param suspects the sites that are to blame if it ends in a takeover
 */
record Suspicion(Sign sign, boolean isFirm, List<String> suspects) {
    enum Sign {
        ABSENCE,
        DISPUTE,
        LAG,
        DEADLINE
    }
}
