package io.quorate.protocol.takeover;

import io.quorate.protocol.job.Texts;
import java.util.List;

/**
 * Why a standby should take over a stripe: one row of the table in {@link Takeovers}.
 *
 * @param suspects the sites that are to blame
 */
record Suspicion(Sign sign, List<String> suspects) {
    enum Sign {
        ABSENCE,
        DISPUTE,
        LAG,
        DEADLINE
    }

    /** @param absences what is known of the suspects that are absent, in words */
    String describe(String absences) {
        String sites = "site " + Texts.list(suspects);
        return switch (sign) {
            case ABSENCE -> absences.isEmpty() ? sites + " has gone quiet" : absences;
            case DISPUTE ->
                suspects.isEmpty()
                        ? "a disputed reduce was run again in vain, or most reduces of a round are disputed"
                        : sites + " is in the disputes of several stripes";
            case LAG -> suspects.isEmpty() ? "other sites have long finished their runs" : sites + " is too far behind";
            case DEADLINE -> "there is only just time left to meet the deadline if another site fails";
        };
    }
}
