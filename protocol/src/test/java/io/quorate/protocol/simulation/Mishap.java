package io.quorate.protocol.simulation;

import io.quorate.protocol.simulation.Machine.Defect;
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
    /** It is fast, gets every task wrong once, corrects itself, and then signs nothing. */
    CORRECTS_ITSELF(true, (scenario, job, site) -> {
        WITHHOLDS_STATEMENTS.befall(scenario, job, site);
        scenario.engine(site).pacePercent = 30;
        BitSet struck = new BitSet();
        Setting.afflict(scenario, site, Defect.FLIPS_BITS, task -> {
            boolean first = !struck.get(task);
            struck.set(task);
            return first;
        });
    });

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

    void befall(Scenario scenario, FakeJob job, String site) {
        deed.befall(scenario, job, site);
    }
}
