package io.quorate.lab.command;

import io.quorate.lab.hosts.Bundle;
import io.quorate.lab.hosts.BundlePlan;
import io.quorate.lab.hosts.HostList;
import io.quorate.lab.hosts.Packing;
import io.quorate.lab.site.Checkout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab pack}. */
final class PackCommand {
    private PackCommand() {}

    @Command(
            description = "Turn a list of separate machines into a folder that stands a federation up on them.",
            footer = {"%nExamples:", "  quorate lab pack hosts.txt bundle"})
    static void pack(
            @Parameters(paramLabel = "HOSTS", description = "Lines of: site host cores /data /scratch /logs")
                    Path hosts,
            @Parameters(paramLabel = "FOLDER") Path folder,
            @Option(names = "--faults", defaultValue = "1", paramLabel = "F") int faults,
            @Option(names = "--first-port", defaultValue = "7400", paramLabel = "N", description = "Of 320 (7400).")
                    int firstPort,
            @Option(names = "--copies", defaultValue = "2", paramLabel = "N", description = "Of each HDFS block (2).")
                    int copies,
            // Lets a test make sites on separate machines lie or err; there is no figure for that gain. Off since
            // whoever can write an order can then spoil a site's results. Turn it on only for fault tests. No journal
            // entry weighs it; journal/outside-check.md has a run on such machines.
            @Option(names = "--inject-faults", description = "Processes obey orders to misbehave.")
                    boolean injectsFaults,
            @Option(names = "--banks", description = "Admit the banks of the made-up nights, for generate --sealed.")
                    boolean hasBanks,
            @Option(names = "--set", paramLabel = "[SITE:]KEY=VALUE", description = "A key of site.toml.")
                    Map<String, String> settings)
            throws IOException {
        HostList list = HostList.parse(Files.readAllLines(hosts));
        BundlePlan plan = new BundlePlan(
                list, faults, firstPort, copies, injectsFaults, Objects.requireNonNullElse(settings, Map.of()));
        Packing packing = new Packing(Checkout.current(), new Bundle(folder.toAbsolutePath()), plan);
        packing.run();
        if (hasBanks) {
            packing.addBanks();
        }
        System.out.printf(
                "%s: %d sites on %d hosts; copy it to the same path on each%n",
                folder, list.sites().size(), list.hosts().size());
    }
}
