package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.CAUGHT_UP_FIRST;
import static io.quorate.protocol.simulation.Violation.Promise.COMPLETION;
import static io.quorate.protocol.simulation.Violation.Promise.NO_FALSE_FAILURE;
import static io.quorate.protocol.simulation.Violation.Promise.NO_SELF_CONTRADICTION;
import static io.quorate.protocol.simulation.Violation.Promise.NO_WRONG_RESULT;
import static io.quorate.protocol.simulation.Violation.Promise.ONE_VALUE_PER_NAME;
import static io.quorate.protocol.simulation.Violation.Promise.TRAFFIC_BOUND;

import com.google.common.collect.ImmutableList;
import io.quorate.protocol.simulation.PatchedBuild.Edit;

/** Mistakes that the seeds must find, each with the promise that it has to be seen to break. */
enum PlantedBug {
    QUORUM_OF_F_PLUS_ONE(ONE_VALUE_PER_NAME, new Edit("model/Federation", "(size() + faults + 2) / 2", "faults + 1")),
    LOCKS_IGNORED(
            ONE_VALUE_PER_NAME,
            new Edit("register/Locks", "if (lock.isEmpty()) { return true;", "if (true) { return true;")),
    SITE_COUNTED_TWICE_IN_THE_TALLY(
            NO_WRONG_RESULT,
            new Edit(
                    "tally/Ballot",
                    "if (has(vote.site(), vote.seal()))",
                    "if (vote.batch().isEmpty() && has(vote.site(), vote.seal()))")),
    SITE_COUNTED_TWICE_IN_THE_REGISTER(
            ONE_VALUE_PER_NAME,
            new Edit("evidence/Decisions", "SiteStatements.requireDistinctSigners(decision.getPrecommitsList());", "")),
    SENDING_BEFORE_SYNCING(
            NO_SELF_CONTRADICTION,
            new Edit(
                    "simulation/Node",
                    "inThisLife(syncMillis / 2, () -> write(effects.journal()));",
                    "perform(effects, connection); inThisLife(syncMillis / 2, () -> write(effects.journal()));"),
            new Edit(
                    "simulation/Node",
                    "inThisLife(syncMillis, () -> { perform(effects, connection);",
                    "inThisLife(syncMillis, () -> {")),
    NO_CATCH_UP(
            CAUGHT_UP_FIRST,
            new Edit("register/CatchUp", "private int needed() {", "private int needed() { if (true) return 0;")),
    VOTES_THAT_CAN_BE_ECHOED(
            NO_WRONG_RESULT,
            new Edit("model/Digests", ".add(sender).add(sendersShare).add(receiver)", ".add(sendersShare)"),
            new Edit("model/Digests", "Hasher(\"quorate seal\").add(site)", "Hasher(\"quorate seal\")"),
            new Edit("simulation/WorkAudit", "Hasher(\"quorate seal\").add(site)", "Hasher(\"quorate seal\")")),
    STATEMENTS_OF_F_SITES_SUFFICE(
            NO_WRONG_RESULT,
            new Edit(
                    "evidence/OutcomeRules",
                    "int needed = verifier.federation().witnesses();",
                    "int needed = verifier.federation().faults();")),
    FAILURE_VOTED_ON_GARBAGE_INPUT(
            NO_FALSE_FAILURE,
            new Edit(
                    "recovery/LocalResults",
                    "return round == 0 ||",
                    "return round == 0 || Tally.isFailure(attempt.getResult()) ||")),
    NO_TRAFFIC_BUDGET(
            TRAFFIC_BOUND,
            new Edit(
                    "custody/Budget",
                    "private long share(long intermediate) {",
                    "private long share(long intermediate) { if (true) return 1L << 40;")),
    NO_BACKSTOP(
            COMPLETION,
            new Edit("takeover/Takeovers", "watchdog.isOverdue(stripe, lateDigests.orderOf(stripe))", "false"));

    final Violation.Promise broken;
    final ImmutableList<Edit> edits;

    PlantedBug(Violation.Promise broken, Edit... edits) {
        this.broken = broken;
        this.edits = ImmutableList.copyOf(edits);
    }
}
