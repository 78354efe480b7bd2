package io.quorate.protocol.simulation;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongBiFunction;

/** What may happen to one site during a job. The first few are no faults, and must start no standby. */
enum Mishap {
    NONE(false, (scenario, job, site) -> {}),
    A_FIFTH_SLOWER(false, (scenario, job, site) -> scenario.engine(site).pacePercent = 125),
    A_THIRD_SLOWER(false, (scenario, job, site) -> scenario.engine(site).pacePercent = 133),
    /** Its first tasks wait six seconds for their executors, and all run in JVMs that are not warm. */
    COLD(false, (scenario, job, site) -> {
        ToLongBiFunction<OpenedJob, Integer> warm = scenario.engine(site).taskMillis;
        long readyAtMillis = scenario.nowMillis() + 6_000;
        scenario.engine(site).taskMillis = (open, task) ->
                Math.max(0, readyAtMillis - scenario.nowMillis()) + warm.applyAsLong(open, task) * 115 / 100;
    }),
    ONE_WRONG_TASK(true, (scenario, job, site) -> {
        int[] strikes = {0};
        Setting.afflict(scenario, site, Defect.FLIPS_BITS, task -> strikes[0]++ == 0);
    }),
    DARK(true, (scenario, job, site) -> scenario.world.network().cut(scenario.site(site))),
    GARBAGE(true, (scenario, job, site) -> scenario.afflictAll(site, Defect.FLIPS_BITS)),
    THE_SAME_GARBAGE(true, (scenario, job, site) -> scenario.afflictAll(site, Defect.REPEATS_ERROR)),
    HANGS(true, (scenario, job, site) -> {
        scenario.site(site).turnByzantine().boasts = true;
        scenario.afflictAll(site, Defect.NEVER_FINISHES);
    }),
    TRICKLES(true, (scenario, job, site) -> {
        scenario.site(site).turnByzantine().boasts = true;
        scenario.engine(site).pacePercent = 190;
    }),
    WITHHOLDS_STATEMENTS(true, (scenario, job, site) -> {
        Liar liar = scenario.site(site).turnByzantine();
        liar.boasts = true;
        liar.withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
    }),
    /** It lets one peer take over a stripe for nothing, and then signs nothing. */
    PROVOKES_ONE_TAKEOVER(true, (scenario, job, site) -> {
        WITHHOLDS_STATEMENTS.befall(scenario, job, site);
        Liar liar = scenario.site(site).turnByzantine();
        liar.boasts = false;
        liar.lastWord = message -> {
            PeerMessage.Builder claimed = message.toBuilder();
            if (message.hasHeartbeat()) {
                claimed.getHeartbeatBuilder()
                        .getJobsBuilderList()
                        .forEach(claim -> claim.setHasRun(false).setRedoing(claim.getStripe() == 0));
            }
            return claimed.build();
        };
    }),
    SPOILS_EVERY_MAP_ONCE(true, (scenario, job, site) -> spoilOnce(scenario, job, site, 0)),
    CORRECTS_ITSELF(
            true,
            (scenario, job, site) -> spoilOnce(scenario, job, site, job.layout().lastRound()));

    private interface Deed {
        void befall(Scenario scenario, FakeJob job, String site);
    }

    final boolean isFault;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas hold no state.
    private final Deed deed;

    Mishap(boolean isFault, Deed deed) {
        this.isFault = isFault;
        this.deed = deed;
    }

    /** The site is fast, gets every task up to that round wrong once, corrects itself, and then signs nothing. */
    private static void spoilOnce(Scenario scenario, FakeJob job, String site, int lastRound) {
        WITHHOLDS_STATEMENTS.befall(scenario, job, site);
        scenario.engine(site).pacePercent = 30;
        BitSet struck = new BitSet();
        Setting.afflict(scenario, site, Defect.FLIPS_BITS, task -> {
            boolean first = !struck.get(task) && job.roundOf(task) <= lastRound;
            struck.set(task);
            return first;
        });
    }

    void befall(Scenario scenario, FakeJob job, String site) {
        deed.befall(scenario, job, site);
    }
}
