package io.quorate.lab.hosts;

import io.quorate.lab.plan.Json;
import io.quorate.lab.site.Checkout;
import io.quorate.lab.site.SparkSecret;
import io.quorate.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The folder that every host of a federation gets a copy of, at the same path. Hosts only read it. */
public record Bundle(Path root) {

    /** The one whose {@code host} script started this process. */
    public static Optional<Bundle> current() {
        return Optional.ofNullable(System.getProperty("quorate.bundle")).map(root -> new Bundle(Path.of(root)));
    }

    public HostSetup setup(String host) throws IOException {
        BundlePlan plan = plan();
        return new HostSetup(this, plan, plan.list().host(host));
    }

    BundlePlan plan() throws IOException {
        return Json.parse(Files.readString(planFile()), BundlePlan.class);
    }

    /** The client's home. */
    public Path home() {
        return root.resolve("home");
    }

    /** The home of a bank's client, if the bundle was packed with banks. */
    Path homeOf(String bank) {
        return root.resolve("banks").resolve(bank);
    }

    Path federationFile() {
        return home().resolve(FederationFile.NAME);
    }

    Path keys() {
        return root.resolve("keys");
    }

    SparkSecret sparkSecret(BundlePlan plan, String site) {
        return new SparkSecret(keys().resolve(site).resolve("spark.secret"), plan.settingsOf(site));
    }

    Path planFile() {
        return root.resolve("plan.json");
    }

    /** Laid out like a built checkout. */
    Checkout runtime() {
        return new Checkout(root.resolve("runtime"));
    }
}
