package io.quorate.bench.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.UnpinnedLab;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * With site d dark, each other site has a machine at a third of its speed, one that corrupts all that it computes, and
 * one that is killed in the reduces. Tasks are delayed, so that the machines set the pace and not this host's cores.
 *
 * <p>A site here has few machines, so it misses each more than a large one would. Each ratio is therefore noted beside its
 * floor: what the lost machines' work costs if the others share it evenly and at once.
 */
final class BadMachines {
    private static final List<String> SURVIVORS = List.of("a", "b", "c");
    /** Unless the setting has enough to spare three. */
    private static final int USUAL_MACHINES = 12;

    private static final int FEWEST_MACHINES = 6;
    private static final int WAVES_OF_MAPS = 24;
    private static final int WAVES_OF_REDUCES = 4;
    private static final int STRIPES = 6;
    private static final long TASK_MILLIS = 500;
    private static final double SLOW_SPEED = 1 / 3.0;

    /** Standbys are quicker to act on a job of over 2 GB. */
    private static final long MOST_NIGHT_BYTES = 2_000L << 20;

    private enum Fault {
        SLOW,
        CORRUPT,
        KILLED
    }

    private final Sites sites;
    private final Workload night;
    private final int machines;

    private BadMachines(Sites sites, Workload night, int machines) {
        this.machines = machines;
        this.sites = sites;
        this.night = night;
    }

    static void run(Workbench bench) throws Exception {
        bench.discardLabs();
        Workload night = bench.workload(
                "ordinary", Math.min(MOST_NIGHT_BYTES, bench.setting().sizeBytes()));
        int count = bench.setting().workers() < FEWEST_MACHINES
                ? USUAL_MACHINES
                : bench.setting().workers();
        Sites sites = UnpinnedLab.holding(night, bench.setting(), labOptions(count));
        BadMachines machines = new BadMachines(sites, night, count);
        bench.note("machines/warm-up", machines.nightWith(List.of()));
        for (int run = 0; run < bench.setting().runs(); run++) {
            Sample dark = machines.nightWith(List.of());
            bench.note("machines/dark", dark);
            for (List<Fault> faults : List.of(
                    List.of(Fault.SLOW), List.of(Fault.CORRUPT), List.of(Fault.KILLED), List.of(Fault.values()))) {
                String series = "machines/"
                        + (faults.size() > 1
                                ? "all"
                                : Ascii.toLowerCase(faults.get(0).name()));
                if (!bench.setting().skips(series)) {
                    BadNights.compare(bench, series, machines.nightWith(faults), dark);
                    bench.note(series, "floor", machines.floorOf(faults));
                }
            }
        }
        bench.discard(sites);
    }

    private static String labOptions(int machines) {
        StringBuilder options =
                new StringBuilder("--heap 768M --set engine.rehearsal_scenes=0 --site d:workers=1,cores=1");
        SURVIVORS.forEach(site -> options.append(" --site %s:workers=%d,cores=%d".formatted(site, machines, machines)));
        return options.toString();
    }

    /** All that a corrupting or a killed machine has computed is lost. */
    private double floorOf(List<Fault> faults) {
        double lost = faults.stream()
                .mapToDouble(fault -> fault == Fault.SLOW ? 1 - SLOW_SPEED : 1)
                .sum();
        return machines / (machines - lost);
    }

    private Sample nightWith(List<Fault> faults) throws Exception {
        atSurvivors("delay %s " + TASK_MILLIS + "ms " + TASK_MILLIS + "ms");
        if (faults.contains(Fault.SLOW)) {
            atSurvivors("slow %s1 --speed " + SLOW_SPEED);
        }
        if (faults.contains(Fault.CORRUPT)) {
            atSurvivors("corrupt %s2 --at map --rate 1");
            atSurvivors("corrupt %s2 --at reduce --rate 1");
        }
        Set<String> earlier = jobs();
        Sample sample = sites.run(night, this::shape, () -> {
            sites.awaitBinding();
            sites.lab("cut d");
            if (faults.contains(Fault.KILLED)) {
                awaitReduces(Iterables.getOnlyElement(Sets.difference(jobs(), earlier)));
                atSurvivors("kill %s3");
            }
        });
        checkState(sample.mishapCameInTime(), "the night ended before its machines were killed");
        sites.mend();
        sites.awaitQuiet();
        return sample;
    }

    /** A site owns half of the stripes. */
    private JobRequest shape(JobRequest request) {
        return BadNights.urgent(request)
                .separateSplits()
                .splitBytes(night.sizeBytes() / machines / WAVES_OF_MAPS)
                .stripes(STRIPES)
                .partitions(2 * machines * WAVES_OF_REDUCES);
    }

    private Set<String> jobs() {
        return sites.client().jobs().stream().map(each -> each.job().getId()).collect(Collectors.toSet());
    }

    private void awaitReduces(String id) throws InterruptedException {
        while (sites.client().status(id).reduces().agreed() == 0) {
            Thread.sleep(50);
        }
    }

    private void atSurvivors(String command) {
        SURVIVORS.forEach(site -> sites.lab(command.formatted(site)));
    }
}
