package io.quorate.lab.command;

import io.quorate.lab.demo.Demo;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code quorate demo}. */
final class DemoCommand {
    private DemoCommand() {}

    @Command(
            description = "Settle a night of payments through a corruption and an outage, in a lab of its own.",
            footer = {"%nExamples:", "  quorate demo", "  quorate demo --workers 2"})
    static void demo(
            @Mixin Home home,
            @Option(names = "--workers", defaultValue = "0", paramLabel = "N", description = "Spark workers per site.")
                    int workers,
            @Option(names = "--size", defaultValue = "256M", paramLabel = "SIZE", description = "Of the input (256M).")
                    String size)
            throws IOException, InterruptedException {
        long sizeBytes = Units.bytes(size);
        // A folder of its own, so that the demo never disturbs a lab.
        Path parent = home.chosen().orElse(Path.of(System.getProperty("java.io.tmpdir")));
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "quorate-demo-");
        new Demo(Home.labAt(folder), System.out).run(workers, sizeBytes);
    }
}
