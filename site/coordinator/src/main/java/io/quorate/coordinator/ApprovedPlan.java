package io.quorate.coordinator;

import com.google.common.primitives.Ints;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.DurableFiles;
import io.quorate.transport.FederationFile;
import io.quorate.transport.PublicHalf;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** {@code site approve} and {@code site withdraw}: the change of sites that this site's operator wants, as a file in the state folder. */
final class ApprovedPlan {
    private static final String NAME = "approved-plan";
    private static final List<String> OPTIONS = List.of("--add", "--retire", "--faults");

    private ApprovedPlan() {}

    static Optional<EpochPlan> read(Path state) throws IOException {
        try {
            return Optional.of(EpochPlan.parseFrom(Files.readAllBytes(state.resolve(NAME))));
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
    }

    static void approve(SiteConfiguration site, List<String> options, PrintStream out) throws IOException {
        Map<String, String> given = parse(options);
        FederationFile file = site.federation();
        Federation present = file.federation();
        Optional<SiteEntry> joining = Optional.ofNullable(given.get("--add"))
                .map(half -> PublicHalf.read(Path.of(half)).asSite());
        EpochPlan plan = file.planFor(
                joining,
                Optional.ofNullable(given.get("--retire")),
                given.containsKey("--faults") ? faultsIn(given.get("--faults")) : present.faults());
        Path draft = Files.createTempFile(Files.createDirectories(site.state()), NAME, ".draft");
        DurableFiles.sync(Files.write(draft, plan.toByteArray()));
        Files.move(draft, site.state().resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(site.state());
        out.printf("site %s approves for epoch %d: %s%n", site.name(), plan.getEpoch(), Epochs.describe(plan, present));
        joining.ifPresent(entry -> out.printf(
                "site %s is at %s, with the keys %s; confirm them with its operator%n",
                entry.name(), entry.address(), entry.member().fingerprint()));
        out.printf(
                "it takes the same approval at %d of the %d sites; `quorate sites` shows what it waits for%n",
                present.quorum(), present.size());
    }

    static void withdraw(Path state, PrintStream out) throws IOException {
        if (!Files.deleteIfExists(state.resolve(NAME))) {
            throw new ConfigurationException("this site approves no change");
        }
        DurableFiles.sync(state);
        out.println(
                "the site approves no change now; an approval that it has already sent may still be used, and a change that has begun is called off once a quorum of the sites do not approve it");
    }

    private static Map<String, String> parse(List<String> options) {
        Map<String, String> given = new HashMap<>();
        for (int at = 0; at < options.size(); at += 2) {
            if (!OPTIONS.contains(options.get(at))
                    || at + 1 == options.size()
                    || given.put(options.get(at), options.get(at + 1)) != null) {
                throw new ConfigurationException(
                        "approve takes --add SITE.pub, --retire SITE and --faults F, each at most once");
            }
        }
        return given;
    }

    private static int faultsIn(String text) {
        return Optional.ofNullable(Ints.tryParse(text))
                .filter(faults -> faults <= Federation.MAX_SITES)
                .orElseThrow(
                        () -> new ConfigurationException("--faults takes a small whole number, not '" + text + "'"));
    }
}
