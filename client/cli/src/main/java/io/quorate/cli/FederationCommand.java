package io.quorate.cli;

import com.google.gson.JsonArray;
import io.quorate.client.Client;
import io.quorate.client.FolderLock;
import io.quorate.client.QuorateException;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Member;
import io.quorate.transport.PublicHalf;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "federation",
        description = "Makes, changes and shows the federation's file in the home. A site follows a change of"
                + " clients as soon as it has the new file, and one of keys when it restarts.",
        footer = {"%nExamples:", "  quorate federation show"},
        subcommands = {
            FederationCommand.Create.class,
            FederationCommand.Show.class,
            FederationCommand.Admit.class,
            FederationCommand.Revoke.class,
            FederationCommand.ReplaceKey.class
        })
final class FederationCommand {
    /** A command that writes the file, and then shows it. */
    private abstract static class Change implements Runnable {
        @Spec
        CommandSpec command;

        abstract FederationFile next(Main main);

        /** Comes before the lock, which would make a mistyped home. */
        void checkHome(Path home) {
            Client.readFederation(home);
        }

        @Override
        public final void run() {
            Main main = Main.of(command);
            show(main.terminal(), change(main));
        }

        /** One at a time, or a change would undo another that was made since it read the file. */
        @SuppressWarnings("try")
        private FederationFile change(Main main) {
            checkHome(main.home());
            try (FolderLock lock = FolderLock.takeAmongUsers(main.home())) {
                FederationFile file = next(main);
                file.write(main.home().resolve(FederationFile.NAME));
                return file;
            } catch (IOException e) {
                throw QuorateException.refused("cannot lock " + main.home() + ": " + e);
            }
        }
    }

    @Command(
            name = "create",
            description = "Assembles a new federation from its sites' public halves.",
            footer = {"%nExamples:", "  quorate federation create --faults 1 north.pub east.pub south.pub west.pub"})
    static final class Create extends Change {
        @Option(
                names = "--faults",
                paramLabel = "F",
                description = "How many sites may fail; it takes 3F+1. Default: 1")
        int faults = 1;

        @Parameters(paramLabel = "SITE.pub", arity = "1..*", description = "Each site's public half.")
        List<Path> halves;

        @Override
        void checkHome(Path home) {
            // A new federation may have a new home.
        }

        @Override
        FederationFile next(Main main) {
            if (Files.exists(main.home().resolve(FederationFile.NAME))) {
                throw QuorateException.refused(
                        main.home() + " has a federation already, whose receipts need its file; use another home");
            }
            return FederationFile.create(
                    faults,
                    halves.stream().map(half -> PublicHalf.read(half).asSite()).toList(),
                    List.of());
        }
    }

    @Command(
            name = "show",
            description = "Lists the members, and the fingerprints that operators compare.",
            footer = {"%nExamples:", "  quorate federation show"})
    static final class Show implements Runnable {
        @Spec
        CommandSpec command;

        @Override
        public void run() {
            Main main = Main.of(command);
            show(main.terminal(), Client.readFederation(main.home()));
        }
    }

    @Command(
            name = "admit",
            description = "Adds a client, or changes its role.",
            footer = {
                "%nExamples:",
                "  quorate federation admit tallyhouse.pub --role submit",
                "  quorate federation admit bank.pub --role bank --bank ABCDDEFF",
                "  quorate federation admit auditor.pub --role confined --folder bank=ABCDDEFF"
            })
    static final class Admit extends Change {
        @Parameters(paramLabel = "CLIENT.pub", description = "The client's public half.")
        Path half;

        @Option(
                names = "--role",
                required = true,
                paramLabel = "ROLE",
                description = "confined: fetch some folders of results."
                        + " bank: deliver as one bank, and fetch its statement. read: look and fetch all."
                        + " submit: also add datasets, and run and cancel its own jobs. operate: all.")
        String role;

        @Option(
                names = "--folder",
                paramLabel = "FOLDER",
                description = "For the role confined: a folder that it may fetch of any result, with all beneath it.")
        List<String> folders = new ArrayList<>();

        @Option(names = "--bank", paramLabel = "CODE", description = "For the role bank: its code as a reporter.")
        Optional<String> bank = Optional.empty();

        @Override
        FederationFile next(Main main) {
            if (!List.of("confined", "bank", "read", "submit", "operate").contains(role)) {
                throw QuorateException.refused("--role must be confined, bank, read, submit or operate");
            }
            if (role.equals("bank") != bank.isPresent() || (bank.isPresent() && !folders.isEmpty())) {
                throw QuorateException.refused("--role bank and --bank CODE go together, and take no --folder");
            }
            if (bank.isPresent()) {
                return Client.readFederation(main.home())
                        .withBank(PublicHalf.read(half).asClient(), bank.get());
            }
            return Client.readFederation(main.home())
                    .withClient(PublicHalf.read(half).asClient(), ClientRole.parse(role), folders);
        }
    }

    @Command(
            name = "revoke",
            description = "Shuts a client out for good. Its receipts stay valid, and its running jobs go on.",
            footer = {"%nExamples:", "  quorate federation revoke tallyhouse"})
    static final class Revoke extends Change {
        @Parameters(paramLabel = "CLIENT", description = "The client's name.")
        String name;

        @Override
        FederationFile next(Main main) {
            FederationFile file = Client.readFederation(main.home());
            Member client = file.clients().stream()
                    .filter(each -> each.name().equals(name))
                    .findFirst()
                    .orElseThrow(() -> QuorateException.refused(
                            "there is no client '" + name + "'; see `quorate federation show`"));
            return file.withClient(client, ClientRole.REVOKED);
        }
    }

    @Command(
            name = "replace-key",
            description = "Gives a site new keys, between jobs. Asks the sites for all that has been decided, which is"
                    + " all that the former key still counts for.",
            footer = {"%nExamples:", "  quorate federation replace-key north.pub"})
    static final class ReplaceKey extends Change {
        @Parameters(paramLabel = "SITE.pub", description = "The public half of the site's new keys.")
        Path half;

        @Override
        FederationFile next(Main main) {
            SiteEntry site = PublicHalf.read(half).asSite();
            FederationFile file = Client.readFederation(main.home());
            if (file.site(site.name()).equals(site)
                    && file.federation().retired().bySite().containsKey(site.name())) {
                main.terminal()
                        .warn("site " + site.name() + " has these keys already, so nothing is retired now. If the"
                                + " sites refused this file, run the command on the former one");
                return file;
            }
            try (Client client = main.connect()) {
                return file.withNewKeys(site, client.upkeep().settledHistory());
            }
        }
    }

    private static void show(Terminal terminal, FederationFile file) {
        Federation federation = file.federation();
        Table table = new Table().row("MEMBER", "IS", "KEYS");
        JsonArray sites = new JsonArray();
        for (SiteEntry site : file.sites()) {
            int retired = federation.retired().bySite().get(site.name()).size();
            String keys = site.member().fingerprint();
            table.row(
                    site.name(),
                    "site at " + site.address(),
                    keys + (retired == 0 ? "" : " (" + retired + " retired)"));
            sites.add(
                    Json.object("name", site.name(), "address", site.address(), "keys", keys, "retiredKeys", retired));
        }
        JsonArray clients = new JsonArray();
        for (Member client : file.clients()) {
            ClientRole role = federation.roleOf(client.name());
            Set<String> folders = file.foldersOf(client.name());
            table.row(
                    client.name(),
                    "client: " + role + (folders.isEmpty() ? "" : " to " + String.join(", ", folders)),
                    client.fingerprint());
            clients.add(Json.object(
                    "name",
                    client.name(),
                    "role",
                    role,
                    "keys",
                    client.fingerprint(),
                    "folders",
                    List.copyOf(folders)));
        }
        List<String> lines = new ArrayList<>(table.lines());
        lines.add((federation.epoch() == 0 ? "" : "epoch " + federation.epoch() + "; ") + "f = " + federation.faults()
                + "; the federation's fingerprint is " + file.fingerprint());
        terminal.result(
                Json.object(
                        "fingerprint",
                        file.fingerprint(),
                        "epoch",
                        federation.epoch(),
                        "faults",
                        federation.faults(),
                        "sites",
                        sites,
                        "clients",
                        clients),
                lines);
    }
}
