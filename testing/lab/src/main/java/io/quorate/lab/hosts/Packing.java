package io.quorate.lab.hosts;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.quorate.generator.Night;
import io.quorate.lab.LabException;
import io.quorate.lab.plan.Json;
import io.quorate.lab.site.Banks;
import io.quorate.lab.site.Checkout;
import io.quorate.lab.site.Folders;
import io.quorate.lab.site.HdfsCommands;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Writes a bundle. Packing into one that exists keeps its keys, so it is still the same federation. */
public record Packing(Checkout checkout, Bundle bundle, BundlePlan plan) {
    private static final List<String> PROCESSES = List.of("cli", "lab", "coordinator", "engine", HdfsCommands.MODULE);

    public void run() throws IOException {
        plan.check();
        if (Files.exists(bundle.planFile())) {
            requireSameFederation(bundle.plan());
        } else if (Folders.filesIn(bundle.root()).isEmpty()) {
            createKeys();
        } else {
            throw LabException.usage("%s is neither empty nor a bundle", bundle.root());
        }
        for (String site : plan.list().sites()) {
            bundle.sparkSecret(plan, site).createIfMissing();
        }
        Json.write(bundle.planFile(), plan);
        Files.writeString(bundle.root().resolve(".gitignore"), "*\n");
        copyRuntime();
        copyScript("host");
        copyScript("quorate");
    }

    /** Admits the banks of the made-up nights, each with a home in the bundle. */
    public void addBanks() {
        FederationFile file = Banks.withBanks(
                FederationFile.read(bundle.federationFile()), Maps.toMap(Night.banks(), bundle::homeOf));
        file.write(bundle.federationFile());
        Night.banks().forEach(bank -> file.write(bundle.homeOf(bank).resolve(FederationFile.NAME)));
    }

    private void requireSameFederation(BundlePlan old) {
        if (old.faults() != plan.faults() || !coordinatorsOf(old).equals(coordinatorsOf(plan))) {
            throw LabException.usage(
                    "the sites, their heads, f and the ports of %s cannot change; pack into a new folder",
                    bundle.root());
        }
    }

    private static List<String> coordinatorsOf(BundlePlan plan) {
        return plan.list().sites().stream()
                .map(site -> site + "@" + addressOf(plan, site))
                .toList();
    }

    private static HostAndPort addressOf(BundlePlan plan, String site) {
        return HostAndPort.fromParts(plan.list().head(site).name(), plan.port(Port.COORDINATOR));
    }

    private void createKeys() {
        List<SiteEntry> sites = plan.list().sites().stream()
                .map(site -> new SiteEntry(
                        Identity.create(bundle.keys().resolve(site), site).member(), addressOf(plan, site)))
                .toList();
        Identity client = Identity.create(bundle.home().resolve(Identity.CLIENT_FOLDER), "client");
        FederationFile.create(plan.faults(), sites, List.of(client.member())).write(bundle.federationFile());
    }

    private void copyRuntime() throws IOException {
        Folders.delete(bundle.runtime().root());
        for (String module : PROCESSES) {
            share(checkout.jar(module));
            for (Path library : Folders.filesIn(checkout.libraries(module))) {
                share(checkout.libraries(module).resolve(library));
            }
        }
        share(checkout.jar("faults"));
    }

    /**
     * The processes have most of their libraries in common, so each is kept once and linked to. It keeps its name, since
     * DuckDB's driver looks for its native library beside the file that the link leads to.
     */
    private void share(Path library) throws IOException {
        Path runtime = bundle.runtime().root();
        Path shared = Files.createDirectories(runtime.resolve("jars")).resolve(library.getFileName());
        if (!Files.exists(shared)) {
            Files.copy(library, shared);
        }
        Path place = runtime.resolve(checkout.root().relativize(library));
        Files.createDirectories(place.getParent());
        // The adapter looks for Hadoop's jars in a folder beside itself.
        if (Files.mismatch(library, shared) < 0
                && !library.getFileName().toString().startsWith("quorate-hadoop-")) {
            Files.createSymbolicLink(place, place.getParent().relativize(shared));
        } else {
            Files.copy(library, place);
        }
    }

    private void copyScript(String name) throws IOException {
        Path script = bundle.root().resolve(name);
        try (InputStream text = Packing.class.getResourceAsStream(name + ".sh")) {
            Files.copy(text, script, StandardCopyOption.REPLACE_EXISTING);
        }
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
}
