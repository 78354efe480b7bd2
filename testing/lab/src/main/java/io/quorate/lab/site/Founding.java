package io.quorate.lab.site;

import com.google.common.net.HostAndPort;
import io.quorate.lab.LabException;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.plan.LabPlan;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Does at once what a federation's operators each do for themselves: keys, the shared file, first journals. */
record Founding(LabHome home, LabPlan plan, Checkout checkout) {

    /** Clears away what an interrupted founding left. No site has run yet, so nothing is lost. */
    void createKeys(int level) throws IOException {
        Folders.delete(home.sites());
        Folders.delete(home.clientIdentity());
        List<SiteEntry> sites = plan.siteNames().parallelStream()
                .map(name -> new SiteEntry(
                        Identity.create(home.site(name).identity(), name).member(), addressOf(name)))
                .toList();
        Identity client = Identity.create(home.clientIdentity(), "client");
        FederationFile.create(plan.faults(), sites, List.of(client.member()))
                .foundedAt(level)
                .write(home.federationFile());
    }

    void writeFirstJournals() throws IOException, InterruptedException {
        List<String> command = Checkout.lightJava("256m", checkout.classpath("coordinator", List.of()));
        command.addAll(List.of("io.quorate.coordinator.Main", "init", "--new-store"));
        plan.siteNames()
                .forEach(name -> command.add(home.site(name).configuration().toString()));
        Path log = home.log("founding");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor() != 0) {
            throw LabException.usage("the sites' first journals could not be written: %s", Waiting.tail(log));
        }
        Files.writeString(home.foundedMark(), "");
    }

    /** The lab moves when another has taken its addresses while it was down. */
    void updateAddresses() throws IOException {
        String old = Files.readString(home.federationFile());
        String text = old;
        for (SiteEntry site : FederationFile.read(home.federationFile()).sites()) {
            text = text.replace(
                    '"' + site.address().toString() + '"',
                    '"' + addressOf(site.name()).toString() + '"');
        }
        if (!text.equals(old)) {
            Files.writeString(home.federationFile(), text);
        }
    }

    private HostAndPort addressOf(String site) {
        return HostAndPort.fromString(plan.addresses().clientLink(site).toString());
    }
}
