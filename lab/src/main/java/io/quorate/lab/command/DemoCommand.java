package io.quorate.lab.command;

import io.quorate.lab.demo.Demo;
import io.quorate.lab.plan.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code quorate demo}. */
record DemoCommand(Root root) {

    @Command(description = "Settle a night of payments through a corruption and an outage, in a lab of its own.")
    void demo(
            @Option(names = "--workers", defaultValue = "0", paramLabel = "N", description = "Spark workers per site.")
                    int workers,
            @Option(names = "--size", defaultValue = "256M", paramLabel = "SIZE", description = "Of the input (256M).")
                    String size)
            throws IOException, InterruptedException {
        long sizeBytes = Units.bytes(size);
        // A folder of its own, so that the demo never disturbs a lab.
        Path parent = root.chosenHome().orElse(Path.of(System.getProperty("java.io.tmpdir")));
        Path home = Files.createTempDirectory(Files.createDirectories(parent), "quorate-demo-");
        new Demo(Root.labAt(home), System.out).run(workers, sizeBytes);
    }
}
