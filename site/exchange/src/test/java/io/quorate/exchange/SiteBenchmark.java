package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Prints what a small cell costs at a site of many machines, which all run in this JVM: to write, to pull when the maps are over, to copy
 * early, and to read from that copy. Arguments: an empty folder, the machines, the outputs of each, and how many of them read. A JVM
 * cannot have a socket for each pair of hundreds.
 */
final class SiteBenchmark {
    private static final int PARTITIONS_FOR_A_MACHINE = 21;
    private static final int STRIPES = 3;
    private static final int CELL_BYTES = 450;

    private final List<Exchange> machines = new ArrayList<>();
    private final List<Holding> holdings = new ArrayList<>();
    private final int outputs;
    private final int readers;
    private final int partitions;

    private SiteBenchmark(Site site, int count, int outputs, int readers) throws IOException {
        this.outputs = outputs;
        this.readers = readers;
        partitions = readers * PARTITIONS_FOR_A_MACHINE;
        long ownBytes = (long) outputs * (partitions * CELL_BYTES + Arena.PAGE_BYTES);
        for (int machine = 0; machine < count; machine++) {
            site.budgetBytes = 2 * (ownBytes + (machine < readers ? ownBytes * count / readers : 0));
            machines.add(site.start("machine-" + machine));
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (Site site = new Site(Path.of(arguments[0]))) {
            SiteBenchmark benchmark = new SiteBenchmark(
                    site,
                    Integer.parseInt(arguments[1]),
                    Integer.parseInt(arguments[2]),
                    Integer.parseInt(arguments[3]));
            for (long feed = 1; feed <= 3; feed++) {
                benchmark.run(site, feed);
            }
        }
    }

    private void run(Site site, long feed) throws Exception {
        time("write", () -> write(site, feed));
        time("pull", this::pull);
        time("copy early", () -> copy(feed));
        time("read the copies", this::pull);
        for (Exchange machine : machines) {
            machine.copyEarly(CopyPlan.NONE);
            machine.delete(any -> true);
        }
    }

    private void write(Site site, long feed) throws IOException {
        byte[] cell = new byte[CELL_BYTES];
        holdings.clear();
        for (Exchange machine : machines) {
            List<Site.Written> share = new ArrayList<>();
            for (int task = holdings.size() * outputs; share.size() < outputs; task++) {
                OutputId id = new OutputId(feed, task);
                try (OutputWriter writer = machine.open(id, Kind.LIVE, 1)) {
                    for (int partition = 0; partition < partitions; partition++) {
                        writer.write(new Frame(task, partition, cell, 0, cell.length));
                    }
                    writer.commit();
                }
                machine.offer(feed, id);
                share.add(new Site.Written(id, task, 1, List.of()));
            }
            holdings.add(site.holding(machine.holder(), share));
        }
    }

    private int homeOf(int partition) {
        return partition % (partitions / STRIPES) / (PARTITIONS_FOR_A_MACHINE / STRIPES);
    }

    private void copy(long feed) throws Exception {
        for (int machine = 0; machine < readers; machine++) {
            BitSet home = new BitSet();
            for (int partition = 0; partition < partitions; partition++) {
                home.set(partition, homeOf(partition) == machine);
            }
            machines.get(machine)
                    .copyEarly(new CopyPlan(
                            Lists.transform(machines, Exchange::holder),
                            List.of(new CopyPlan.Feed(feed, home, false))));
        }
        Site.await(() -> machines.stream()
                .limit(readers)
                .allMatch(each -> each.copied().get(feed) == machines.size() * outputs));
    }

    private void pull() throws IOException {
        for (int partition = 0; partition < partitions; partition++) {
            int cells = 0;
            try (Pull pull = machines.get(homeOf(partition)).pull(holdings, partition, partition + 1)) {
                while (pull.next(partition) != null) {
                    cells++;
                }
            }
            checkState(cells == machines.size() * outputs);
        }
    }

    private void time(String what, Site.Step step) throws Exception {
        Duration before = ExchangeBenchmark.cpu();
        step.run();
        System.out.printf(
                "%-20s %6d ns of a core for each cell%n",
                what,
                ExchangeBenchmark.cpu().minus(before).toNanos() / ((long) machines.size() * outputs * partitions));
    }
}
