package io.quorate.lab.site;

import io.quorate.lab.LabException;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.SiteFolder;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Role;
import io.quorate.protocol.model.BankSeal;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Does at once what a bank and a federation's operators do to admit it. */
public record Banks(Lab lab) {
    /** Returns once every running site takes the bank's files. A repeat gives its home the latest federation's file. */
    public void add(String code, Path home) throws IOException, InterruptedException {
        add(Map.of(code, home));
    }

    /** The same for several, with one change of the federation's file. */
    public void add(Map<String, Path> homeByCode) throws IOException, InterruptedException {
        for (String code : homeByCode.keySet()) {
            if (!BankSeal.isBank(code)) {
                throw LabException.usage("'%s' is no bank's code: use %s", code, BankSeal.BANK_RULE);
            }
        }
        LabPlan plan = lab.runningPlan();
        try (LabLock unused = LabLock.onLab(lab.home())) {
            FederationFile file = withBanks(FederationFile.read(lab.home().federationFile()), homeByCode);
            file.write(lab.home().federationFile());
            homeByCode.values().forEach(home -> file.write(home.resolve(FederationFile.NAME)));
            Waiting waiting = new Waiting();
            for (SiteSetup setup : lab.setups(plan)) {
                new SiteStarter(setup, lab.processes(), waiting).startReceivers();
            }
            waiting.whileThereIs(() -> whoLacks(file));
        }
    }

    /** Makes the keys of those that have none. */
    public static FederationFile withBanks(FederationFile former, Map<String, Path> homeByCode) {
        FederationFile file = former;
        for (Map.Entry<String, Path> bank : homeByCode.entrySet()) {
            file = file.withBank(
                    identityIn(bank.getValue(), bank.getKey(), file).member(), bank.getKey());
        }
        return file;
    }

    /** A bank may have several clients, each in a home of its own. */
    private static Identity identityIn(Path home, String code, FederationFile file) {
        Path folder = home.resolve(Identity.CLIENT_FOLDER);
        if (Files.exists(folder.resolve(Identity.FILE))) {
            Identity identity = Identity.load(folder);
            if (file.federation().clientKeys().containsKey(identity.name())
                    && !file.bankOf(identity.name()).equals(Optional.of(code))) {
                throw LabException.usage("%s is the home of client %s; name another folder", home, identity.name());
            }
            return identity;
        }
        String name = code;
        for (int number = 2; file.federation().clientKeys().containsKey(name); number++) {
            name = code + "-" + number;
        }
        return Identity.create(folder, name);
    }

    private Optional<String> whoLacks(FederationFile file) throws IOException {
        for (LabProcess process : lab.processes().list(each -> !each.paused())) {
            if (process.role() == Role.COORDINATOR || process.role() == Role.RECEIVER) {
                SiteFolder site = lab.home().site(process.name().substring(0, 1));
                Path log = site.log(process.role() == Role.RECEIVER ? "receiver-" + process.name() : "coordinator");
                if (!Files.readString(log, StandardCharsets.ISO_8859_1).contains(file.fingerprint())) {
                    return Optional.of("the " + process.role() + " of " + process.name() + " to know the bank");
                }
            }
        }
        return Optional.empty();
    }
}
