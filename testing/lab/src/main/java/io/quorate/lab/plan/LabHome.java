package io.quorate.lab.plan;

import io.quorate.lab.LabException;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where a lab keeps what. The root is also the home of the lab's client. */
public record LabHome(Path root) {

    public boolean hasLab() {
        return Files.exists(planFile());
    }

    public boolean holdsOthersFiles() {
        return !hasLab() && (Files.exists(federationFile()) || Files.exists(clientIdentity()) || Files.exists(sites()));
    }

    public LabPlan plan() throws IOException {
        if (!hasLab()) {
            throw LabException.usage("there is no lab in %s; start one with 'quorate lab up'", root);
        }
        return Json.parse(Files.readString(planFile()), LabPlan.class);
    }

    public void save(LabPlan plan) throws IOException {
        Json.write(planFile(), plan);
    }

    /** Jars for every coordinator, engine and executor, such as an object store's connector. */
    public Path addOns() {
        return root.resolve("add-ons");
    }

    public Path federationFile() {
        return root.resolve(FederationFile.NAME);
    }

    public Path clientIdentity() {
        return root.resolve(Identity.CLIENT_FOLDER);
    }

    public Path lab() {
        return root.resolve("lab");
    }

    /** Exists once every site has its keys and its first journal. */
    public Path foundedMark() {
        return lab().resolve("founded");
    }

    public Path lockFile() {
        return lab().resolve("lock");
    }

    public Path processRecords() {
        return lab().resolve("processes");
    }

    public Path byteCounts() {
        return lab().resolve("link-bytes");
    }

    public Path log(String name) {
        return lab().resolve(name + ".log");
    }

    public Path sites() {
        return root.resolve("sites");
    }

    public SiteFolder site(String name) {
        return new SiteFolder(sites().resolve(name));
    }

    private Path planFile() {
        return lab().resolve("plan.json");
    }
}
