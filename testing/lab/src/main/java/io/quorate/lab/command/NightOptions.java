package io.quorate.lab.command;

import io.quorate.generator.Night;
import io.quorate.generator.NightKind;
import io.quorate.transport.Units;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that say which night is meant. Every host must be given the same. */
final class NightOptions {
    @Option(names = "--size", required = true, paramLabel = "SIZE")
    private String size;

    @Option(names = "--night", defaultValue = "ordinary", paramLabel = "ordinary|quarter-end|storm|dirty")
    private NightKind kind;

    @Option(names = "--seed", defaultValue = "1", paramLabel = "N")
    private long seed;

    @Option(names = "--file-size", defaultValue = "128M", paramLabel = "SIZE", description = "At most about (128M).")
    private String fileSize;

    @Option(names = "--sealed", description = "As the banks would have delivered it, in compressed frames.")
    private boolean isSealed;

    /** The name of the night's deliveries, if it is sealed. */
    Optional<String> sealedAs() {
        return isSealed ? Optional.of(name()) : Optional.empty();
    }

    Night night() {
        return Night.of(kind, Units.bytes(size), seed, Units.bytes(fileSize));
    }

    /** Different nights never share a folder of the store. */
    String root() {
        return "generated/" + name();
    }

    private String name() {
        return kind.label() + "-" + Units.bytes(size) + "-" + seed + "-" + Units.bytes(fileSize);
    }
}
