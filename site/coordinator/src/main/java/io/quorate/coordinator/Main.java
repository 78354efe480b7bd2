package io.quorate.coordinator;

import com.google.common.base.Throwables;
import io.quorate.coordinator.core.Journal;
import io.quorate.coordinator.engine.Sandbox;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.register.Register;
import io.quorate.store.Store;
import io.quorate.transport.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * A site's daemon. SIGTERM stops it and its engine. Any other end leaves the engine running, with
 * its finished tasks, for the next coordinator to adopt.
 */
public final class Main {
    private static final int EXIT_BROKEN = 1;
    private static final int EXIT_CANNOT_START = 2;

    /** Any init system that starts a failed site again does so after this. */
    static final int EXIT_NEW_EPOCH = 75;

    /**
     * Lets {@code init} found a site whose store is not up yet. It is off because the look at the store is what stops a site
     * that has lost its journal from passing for a new one, and binding names twice. Turn it on only for a store that no site
     * has ever used. See journal/register-in-the-stores.md.
     */
    private static final String NEW_STORE = "--new-store";

    /**
     * Lets {@code rebuild} go on with stores that may lack the latest decisions: copies, and those of an earlier release. It is
     * off because a name that they lack can then be bound twice. Turn it on only if they are known to lack none, or no newer
     * store is left. See journal/bugs/rebuild-from-backups.md.
     */
    private static final String ACCEPT_OLD_STORES = "--accept-old-stores";

    private static final String USAGE = """
            Usage: quorate site COMMAND SITE.toml, or quorate site found FEDERATION.toml
            Runs one provider's site. docs/operating/operating.md has the steps.
              found    In the folder that has keys/: copies the federation's file, writes site.toml, and does check and init.
                       It keeps a site.toml that is there, so edit that and repeat if the check fails.
              init     Writes the first journal. Only when the federation is founded or the site has just joined it, and never again.
                       It refuses a store that has been used; with --new-store it does not look, for one that is not up yet.
              rebuild  After more than f journals were lost: lets the next run rebuild the register from the sites' stores.
                       With --accept-old-stores it goes on even if they may lack the latest decisions, which are then lost.
              check    Tries the file, the keys, the journal, the sandbox, the store, the Spark master and the peers' ports.
              run      Runs the coordinator and its engine, until SIGTERM or Ctrl-C.
              stop     Sends it SIGTERM, and waits until both are gone.
              approve SITE.toml [--add NEW.pub] [--retire SITE] [--faults F]
                       Approves a change of the sites or of f. It comes about when a quorum of operators have approved the same.
              withdraw Takes that back. A bound change is called off once a quorum of the sites do not approve it.
              receive RECEIVER.toml
                       On a machine of the site's cluster: takes in banks' deliveries, until SIGTERM or Ctrl-C.
              recover-namenode FOLDER
                       On an HDFS NameNode's machine, with a folder of its dfs.namenode.name.dir: lets it start after a power cut.

            Examples:
              quorate site check site.toml
              quorate site run site.toml
            """;

    private Main() {}

    public static void main(String[] arguments) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> halt("a bug in thread " + thread.getName(), failure));
        try {
            List<String> words = List.of(arguments);
            List<String> operands = words.stream()
                    .filter(word -> !word.equals(ACCEPT_OLD_STORES))
                    .toList();
            if (words.contains("--help") || words.contains("-h")) {
                System.out.print(USAGE);
            } else if (words.size() == 2 && words.get(0).equals("found")) {
                Runtime.getRuntime().halt(found(Path.of(words.get(1))) ? 0 : EXIT_CANNOT_START);
            } else if (words.size() > 1 && words.get(0).equals("init")) {
                for (String file : words.subList(1, words.size())) {
                    if (!file.equals(NEW_STORE)) {
                        initialise(Path.of(file), words.contains(NEW_STORE));
                    }
                }
            } else if (operands.size() == 2 && words.get(0).equals("rebuild")) {
                orderRebuild(SiteConfiguration.read(Path.of(operands.get(1))), words.contains(ACCEPT_OLD_STORES));
            } else if (words.size() == 2 && words.get(0).equals("check")) {
                boolean passed = new SiteCheck(SiteConfiguration.read(Path.of(words.get(1))), System.out).run();
                Runtime.getRuntime().halt(passed ? 0 : EXIT_CANNOT_START);
            } else if (words.size() >= 2 && words.get(0).equals("approve")) {
                ApprovedPlan.approve(
                        SiteConfiguration.read(Path.of(words.get(1))), words.subList(2, words.size()), System.out);
            } else if (words.size() == 2 && words.get(0).equals("withdraw")) {
                ApprovedPlan.withdraw(SiteConfiguration.stateIn(Path.of(words.get(1))), System.out);
            } else if (words.size() == 2 && words.get(0).equals("stop")) {
                StateFolder.stopOwner(SiteConfiguration.stateIn(Path.of(words.get(1))));
            } else if (words.size() == 2 && words.get(0).equals("recover-namenode")) {
                new NameNodeRecovery(Path.of(words.get(1)), System.out).run();
            } else if (words.size() == 2 && words.get(0).equals("receive")) {
                ReceiverDaemon.read(Path.of(words.get(1))).run();
            } else if (words.size() == 2 && words.get(0).equals("run")) {
                run(SiteConfiguration.read(Path.of(words.get(1))));
            } else {
                throw new ConfigurationException(
                        "give init, check, run, stop or rebuild and the site's file, or found and the federation's;"
                                + " see `quorate site --help`");
            }
        } catch (ConfigurationException e) {
            refuse(e.getMessage());
        } catch (IOException e) {
            refuse(describeWithCause(e));
        }
    }

    private static boolean found(Path federation) throws IOException, InterruptedException {
        Path folder = Path.of("").toAbsolutePath();
        Closeable lock = SiteFolder.lock(folder);
        try (lock) {
            Path file = SiteFolder.furnish(folder, federation, Path.of(System.getProperty("quorate.site.template")));
            if (!new SiteCheck(SiteConfiguration.read(file), System.out).run()) {
                return false;
            }
            initialise(file);
        }
        System.out.println("the site is founded; start it with `quorate site run site.toml`");
        return true;
    }

    /**
     * Writes a site's first journal, which says that it has promised nothing yet. That is true only
     * while its federation is being created: a site that lost its journal must start without one.
     */
    public static void initialise(Path siteFile) throws IOException {
        initialise(siteFile, false);
    }

    private static void initialise(Path siteFile, boolean isStoreNew) throws IOException {
        SiteConfiguration site = SiteConfiguration.read(siteFile);
        if (!site.federation().federation().retired().bySite().isEmpty()) {
            throw new ConfigurationException(
                    "this federation has replaced keys, so it is not new; run the site without init");
        }
        Federation federation = site.federation().federation();
        if (federation.epoch() > 0 && federation.asOf(federation.epoch() - 1).hasHadSite(site.name())) {
            throw new ConfigurationException(
                    "site " + site.name() + " was a member before this epoch, so it is not new; run it without init");
        }
        try (StateFolder state = StateFolder.lock(site.state())) {
            if (Files.exists(state.journal())) {
                throw new ConfigurationException(
                        state.journal() + " exists, so the site needs no init; start it as it is");
            }
            if (!isStoreNew) {
                requireUnusedStore(site);
            }
            List<Effects.JournalChange> first = new ArrayList<>();
            Register.firstJournal(site.federation().federation(), site.name())
                    .forEach((key, value) -> first.add(new Effects.Put(key, value)));
            try (Journal journal = Journal.open(state.journal(), site.journalOwner())) {
                journal.commit(first);
            }
        }
    }

    private static void requireUnusedStore(SiteConfiguration site) throws IOException {
        try (Store store = site.openStore()) {
            if (store.isUsed()) {
                throw new ConfigurationException(
                        "the store of site " + site.name() + " has been used, so the site is not new."
                                + " If it has lost its journal, run it without init; a new federation needs new stores");
            }
        }
    }

    /** Keeps a journal that is there: its votes and locks still count, and a sound one is not affected. */
    private static void orderRebuild(SiteConfiguration site, boolean acceptOldStores)
            throws IOException, InterruptedException {
        try (StateFolder state = StateFolder.lock(site.state())) {
            state.moveIn();
            StateCheck.stopEngineWithForgottenJobs(site.state(), /* isRebuilding= */ true);
            try (Journal journal = Journal.open(state.journal(), site.journalOwner())) {
                Federation federation = site.federation().federation();
                if (journal.hasLostCommits()) {
                    journal.commit(List.of(Register.lostJournal(federation, site.name(), journal.recover())));
                }
                journal.commit(
                        List.of(Register.rebuildOrder(federation, site.name(), journal.recover(), acceptOldStores)));
                System.out.println(
                        "site " + site.name() + " will rebuild the register at its next run, together with at least "
                                + (federation.size() - federation.faults() - 1) + " other sites");
            }
        }
    }

    /** A start without room, or before a disk is mounted, is not refused, since systemd would then never try again. */
    private static void run(SiteConfiguration site) throws IOException, InterruptedException {
        try {
            startAndServe(site);
        } catch (IOException e) {
            if (StateFolder.isFull(site.state())) {
                System.err.println("quorate site: the disk of " + site.state()
                        + " is full, or lacks inodes or quota; free it: " + describe(e));
            } else if (e instanceof FileSystemException) {
                System.err.println("quorate site: " + describe(e) + "; " + SiteCheck.FOLDER_REMEDY);
            } else {
                throw e;
            }
            Runtime.getRuntime().halt(EXIT_BROKEN);
        }
    }

    private static void startAndServe(SiteConfiguration site) throws IOException, InterruptedException {
        try (StateFolder state = StateFolder.lock(site.state())) {
            state.moveIn();
            StateCheck.requireSuccessor(site);
            requireSandbox(site.engine().sandbox());
            StateCheck.stopEngineWithForgottenJobs(site.state(), /* isRebuilding= */ false);
            try (Journal journal = Journal.open(state.journal(), site.journalOwner())) {
                Coordinator coordinator = new Coordinator(site, journal);
                site.federation().write(state.federation());
                Thread stopper = new Thread(() -> stop(coordinator), "stopper");
                Runtime.getRuntime().addShutdownHook(stopper);
                start(coordinator);
                serve(coordinator);
                // Holds the lock until the engine is gone, lest a successor adopt one that is being stopped.
                stopper.join();
            }
        }
    }

    private static void requireSandbox(Optional<Sandbox> sandbox) throws IOException, InterruptedException {
        if (sandbox.isPresent()) {
            sandbox.get().makeFolders();
        }
        Optional<String> trouble = sandbox.isPresent() ? sandbox.get().trouble() : Optional.empty();
        if (trouble.isPresent()) {
            throw new ConfigurationException("engine.sandbox does not work (" + trouble.get() + "); " + Sandbox.REMEDY);
        }
    }

    /** A port may become free and an address may come up, so systemd must try again. */
    private static void start(Coordinator coordinator) {
        try {
            coordinator.start();
        } catch (IOException e) {
            System.err.println("quorate site: " + describeWithCause(e));
            Runtime.getRuntime().halt(EXIT_BROKEN);
        }
    }

    private static void serve(Coordinator coordinator) throws InterruptedException {
        try {
            coordinator.run();
        } catch (IOException e) {
            halt("the journal cannot be written; free or mend the disk, then start the site again", e);
        } catch (UncheckedIOException e) {
            halt("the journal cannot be read", e);
        } catch (RuntimeException | Error e) {
            halt("an invariant is broken", e);
        }
    }

    private static void stop(Coordinator coordinator) {
        try {
            coordinator.stop();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Skips the shutdown hook, which would stop the engine. */
    static void halt(String reason, Throwable cause) {
        try {
            LoggerFactory.getLogger(Main.class).error("stopping at once: {}", reason, cause);
        } finally {
            Runtime.getRuntime().halt(EXIT_BROKEN);
        }
    }

    /** Our own messages are sentences; those of the JDK's subclasses are often just a path. */
    private static String describe(IOException problem) {
        return problem.getClass() == IOException.class ? problem.getMessage() : problem.toString();
    }

    private static String describeWithCause(IOException problem) {
        return problem.getCause() == null
                ? describe(problem)
                : problem.getMessage() + ": " + Throwables.getRootCause(problem);
    }

    private static void refuse(String problem) {
        System.err.println("quorate site: " + problem);
        Runtime.getRuntime().halt(EXIT_CANNOT_START);
    }
}
