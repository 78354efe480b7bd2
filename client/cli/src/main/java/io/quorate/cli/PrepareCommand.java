package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.api.RejectLimit;
import io.quorate.client.Client;
import io.quorate.client.DeliveryClient;
import io.quorate.client.InvalidFiles;
import io.quorate.client.JobRequest;
import io.quorate.client.PreparedInput;
import io.quorate.client.QuorateException;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.Specification;
import io.quorate.transport.Units;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "prepare",
        description = "Hashes and maps what has arrived under PATH, for a job that is submitted later. Safe to repeat.",
        footer = {
            "%nExamples:",
            "  quorate prepare --delivered 2027-01-04 --job settlement",
            "  quorate prepare inbox/night-0104 --job settlement --expect-size 60T",
            "  quorate prepare inbox/night-0104 --job settlement --replicas 3"
        },
        sortOptions = false)
final class PrepareCommand extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "PATH", description = "Relative to the top of each store.")
    Optional<String> path = Optional.empty();

    @Option(names = "--delivered", paramLabel = "NIGHT", description = "In place of PATH: that night's sealed files.")
    Optional<String> night = Optional.empty();

    @Mixin
    JobOptions job;

    @Mixin
    SiteOptions sites;

    @Option(
            names = "--expect-size",
            paramLabel = "SIZE",
            converter = Converters.Size.class,
            description = "Of the whole input. Default: four times what the first call finds, and 4G at least.")
    Optional<Long> expectedBytes = Optional.empty();

    // Takes a whole read of the input out of the close. Off since it costs each site 0.7 core-seconds a GB; turn it on
    // if
    // adopt will be given lines of sha256sum. See journal/one-pass-from-files.md.
    @Option(
            names = "--checksums",
            description = "Computes now what `dataset adopt --expect` compares with sha256sum's.")
    boolean checksums;

    @Option(names = "--timeout", paramLabel = "TIME", converter = Converters.Time.class, description = "Default: 24h.")
    Duration timeout = Duration.ofDays(1);

    @Override
    int run(Client client, Terminal terminal) {
        if (path.isPresent() == night.isPresent() || !night.map(Nights::isValid).orElse(true)) {
            throw QuorateException.refused("give either PATH, or --delivered with a night's name of " + Nights.RULE);
        }
        String root = path.orElseGet(() -> Nights.rootOf(night.get()));
        JobRequest request = JobRequest.of(job.code()).checksums(checksums);
        job.applyTo(request);
        sites.applyTo(request);
        expectedBytes.ifPresent(request::expectedBytes);
        night.ifPresent(name -> fillHoles(Main.of(command), name, timeout));
        PreparedInput prepared = client.prepare(root, request, timeout);
        warnOf(prepared, terminal);
        InvalidFiles invalid = prepared.invalidFiles();
        prepared.layout()
                .ifPresent(layout -> terminal.note("the job will have splits of "
                        + Units.describeBytes(layout.getSplitBytes()) + " and "
                        + Units.count(Math.max(1, layout.getStripes()), "stripe") + " of "
                        + Units.count(layout.getPartitions(0), "partition")));
        JsonObject result = Json.object(
                "layout",
                prepared.layout().map(PrepareCommand::document),
                "invalidFiles",
                Json.object("count", invalid.count(), "descriptions", invalid.descriptions()),
                "warnings",
                prepared.warnings());
        HashCommand.report(terminal, root, prepared.hashing(), result, true);
        return DONE;
    }

    static void warnOf(PreparedInput prepared, Terminal terminal) {
        prepared.warnings().forEach(terminal::warn);
        InvalidFiles invalid = prepared.invalidFiles();
        invalid.descriptions().forEach(terminal::warn);
        if (invalid.count() > 0) {
            terminal.warn(Units.count(invalid.count(), "file") + " would stop the job. Either deliver a corrected file"
                    + " in its place, or go on without the rejected lines: give prepare and submit `-D "
                    + RejectLimit.PARAMETER + "=N` or `=P%`, a limit for each file");
        }
    }

    /** The sites that have the files can map them in any case. */
    static void fillHoles(Main main, String name, Duration timeout) {
        Terminal terminal = main.terminal();
        try (DeliveryClient nights = main.connectForDeliveries()) {
            nights.fillHoles(name, timeout)
                    .forEach((site, why) -> terminal.warn("site " + site + " lacks files: " + why));
        } catch (QuorateException failure) {
            terminal.warn("no holes were filled: " + failure.getMessage());
        }
    }

    private static JsonObject document(Specification layout) {
        return Json.object(
                "splitBytes", layout.getSplitBytes(),
                "stripes", Math.max(1, layout.getStripes()),
                "partitions", layout.getPartitionsList());
    }
}
