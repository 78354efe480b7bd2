package io.quorate.coordinator;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerInterceptors;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.quorate.coordinator.console.AccessTrail;
import io.quorate.coordinator.console.AttemptLog;
import io.quorate.coordinator.console.Chronicle;
import io.quorate.coordinator.console.Console;
import io.quorate.coordinator.console.DeliveryWatch;
import io.quorate.coordinator.console.JobPhases;
import io.quorate.coordinator.console.WatchedRoots;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.core.CoreShell;
import io.quorate.coordinator.core.FatalOffers;
import io.quorate.coordinator.core.Journal;
import io.quorate.coordinator.core.Threads;
import io.quorate.coordinator.delivery.BankDesk;
import io.quorate.coordinator.delivery.NightCounts;
import io.quorate.coordinator.delivery.NightNames;
import io.quorate.coordinator.delivery.NightSurveys;
import io.quorate.coordinator.delivery.NightSweeper;
import io.quorate.coordinator.delivery.Receiver;
import io.quorate.coordinator.delivery.SealWatch;
import io.quorate.coordinator.engine.EngineSupervisor;
import io.quorate.coordinator.peers.Peers;
import io.quorate.coordinator.phases.PhaseLog;
import io.quorate.coordinator.store.FileIdentity;
import io.quorate.coordinator.store.SiteFiles;
import io.quorate.coordinator.store.StoreWatch;
import io.quorate.coordinator.store.StoreWorker;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.custody.Custody;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.Site;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.KnownFile;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.store.HeldFiles;
import io.quorate.store.Store;
import io.quorate.transport.BanksLevel;
import io.quorate.transport.EpochHeader;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Members;
import io.quorate.transport.PlanInquiry;
import io.quorate.transport.Servers;
import io.quorate.transport.Versions;
import io.quorate.transport.wire.BankServiceGrpc.BankServiceImplBase;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a site's core to its journal, peers, clients, engine and store. It decides nothing. */
final class Coordinator implements CoreShell {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final Upgrade UPGRADE = new Upgrade(Levels.CURRENT);

    private final PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final Executor handlers = Executors.newCachedThreadPool(Threads.isolated("handler"));
    private final List<CoordinatorHook> hooks = ServiceLoader.load(CoordinatorHook.class).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    private final ExecutorService chronicler = Executors.newSingleThreadExecutor(Threads.isolated("chronicle"));
    private final PhaseLog phases = new PhaseLog(InstantSource.system());
    private final SiteConfiguration site;
    private final Members members;
    private final Journal journal;
    private final Chronicle chronicle;
    private final DeliveryWatch deliveries;
    private final CoreLoop loop;
    private final Peers peers;
    private final PlanInquiry plans;
    private final EngineSupervisor engine;
    private final StoreWorker store;
    private final HeldFiles heldFiles;
    private final StoreWatch storeWatch;
    private final SealWatch sealWatch;
    private final NightSweeper nightSweeper;
    private final EpochWatch epochs;
    private final Server server;
    private final ScheduledExecutorService watch =
            Executors.newSingleThreadScheduledExecutor(Threads.essential("watch"));

    /** Guards the copy of the federation's file in the state folder. */
    private final Object lastFile = new Object();

    private HeapWatch heapWatch;
    private String loggedTrouble = "";

    Coordinator(SiteConfiguration site, Journal journal) throws IOException {
        this.site = site;
        this.journal = journal;
        members = new Members(site.federation());
        SignatureVerifier verifier = new SignatureVerifier(
                () -> members.file().federation(), site.federation().verifier().scheme(), false);
        Signer signer = site.identity().signer(verifier);
        Context context = new Context(
                site.name(),
                new SecureRandom().nextLong(),
                verifier,
                signer,
                site.timing(),
                new Outbox(new Level(Levels.CURRENT, site.federation().foundingLevel(), site.approvesNewestLevel())),
                journal.reader());
        Recovered recovered = journal.recover();
        chronicle = new Chronicle(journal.openReader(), InstantSource.system(), chronicler);
        loop = new CoreLoop(
                recoverCore(context, recovered),
                new FatalOffers(StateFolder.fatalOffersIn(site.state())),
                handlers,
                metrics);
        peers = new Peers(site.identity(), site.federation(), site.peers(), loop::post, metrics);
        FileHost fileHost = new FileHost(loop, this::command, this::knownUnder);
        AttemptLog attempts = new AttemptLog();
        engine = new EngineSupervisor(
                site.engine(),
                event -> {
                    attempts.note(event);
                    return phases.received(event)
                            .map(fileHost::relay)
                            .orElseGet(() -> CompletableFuture.completedFuture(null));
                },
                metrics);
        Store files = site.openStore();
        heldFiles = files.heldFiles();
        HeapBudget heap = site.queue().heap();
        NightNames nights = new NightNames(
                fileHost::decision,
                prefix -> loop.readIfCaughtUp(CoreLoop.OWN_CALLS, core -> core.decidedNames(prefix)),
                fileHost::hasDatasetUnder,
                () -> context.level().isAtLeast(Close.LEVEL_OF_PAYMENTS));
        NightCounts sealCounts = new NightCounts(files, nights, members::file, site.identity(), site::peers);
        epochs = new EpochWatch(site, loop, sealCounts, members::file, handlers, this::enter);
        sealWatch = new SealWatch(
                sealCounts,
                context.level(),
                site.timing(),
                state -> post(StoreEvent.newBuilder().setSealedFiles(state).build()));
        nightSweeper = new NightSweeper(files, nights, site.timing());
        // Each event answers a command, so the core itself bounds how many can wait.
        store = new StoreWorker(files, heap, this::fromStore);
        storeWatch = new StoreWatch(files, site.store(), chronicle.latestName(), this::fromStore);
        AccessTrail accesses = new AccessTrail(
                InstantSource.system(),
                (client, key, value) -> loop.call("the trail of " + client, core -> {
                    context.outbox().save(key, value);
                    return key;
                }));
        WatchedRoots watched = new WatchedRoots(StateFolder.deliveriesIn(site.state()), InstantSource.system());
        deliveries = new DeliveryWatch(
                watched,
                files,
                new NightSurveys(sealCounts, context.level()),
                chronicle,
                InstantSource.system(),
                handlers);
        BankServiceImplBase desk = new BankDesk(
                files, site.reserveBytes(), signer, members::file, site.deliveries(), nights, sealWatch::note);
        for (CoordinatorHook hook : hooks) {
            desk = hook.wrap(desk, files, signer);
        }
        int epoch = site.federation().federation().epoch();
        EpochDesk epochDesk = new EpochDesk(site.federation(), loop);
        plans = new PlanInquiry(site.federation().federation(), site.identity(), site.peers(), epochDesk::boundPlan);
        ServerBuilder<?> services = Servers.builder(
                        site.identity(), members, site.listen(), heap.callBytes(), accesses::record)
                .executor(handlers)
                .intercept(Servers.within(context.level()::permits))
                .intercept(EpochHeader.telling(epoch))
                .addService(peers.service())
                .addService(Servers.forClients(epochDesk))
                .addService(Servers.forClients(watched))
                .addService(Servers.forClients(new DoctorService(site, new StoreProbe(files, handlers), members)))
                .addService(Servers.forClients(new ClientService(
                        loop,
                        fileHost::kept,
                        chronicle::dateOf,
                        jobPhases(),
                        (client, machine) -> chronicle.recordRelease(client, machine, context.outbox()),
                        fileHost::expectJob)))
                .addService(Servers.forClients(new SiteFiles(store, signer, fileHost, site.reserveBytes())))
                .addService(ServerInterceptors.intercept(
                        Servers.forClients(desk), new BanksLevel(epoch, plans::isNoneBound)));
        if (site.deliveries().isOneMachine()) {
            services.addService(Servers.forClients(new Receiver(files, site.reserveBytes(), members::file)));
        }
        server = services.build();
    }

    /** Takes the ports first, so that a start that fails leaves no engine behind. */
    void start() throws IOException {
        server.start();
        if (site.console().isPresent()) {
            Console.listen(
                    site.console().get(),
                    loop,
                    chronicle,
                    jobPhases(),
                    deliveries,
                    site.federation().federation(),
                    metrics,
                    handlers);
        }
        engine.start();
        peers.start();
        storeWatch.start();
        sealWatch.start();
        nightSweeper.start();
        haltOnLossOf(StateFolder.lockIn(site.state()));
        haltOnLossOf(StateFolder.journalIn(site.state()));
        Threads.repeat(watch, 3_000, 3_000, this::logRegister);
        heapWatch.warnOfASmallHeap(site.federation().federation());
        Threads.repeat(watch, 0, 60_000, () -> heapWatch.look(loop));
        FederationWatch clients = new FederationWatch(site.federationPath(), site.federation(), this::adopt);
        Threads.repeat(watch, 1_000, 1_000, clients::look);
        Threads.repeat(watch, 0, 500, epochs::look);
        LOG.info(
                "site {} listens on {}; release {}, federation {}",
                site.name(),
                site.listen(),
                Versions.release(),
                site.federation().fingerprint());
    }

    /** Makes the calling thread the core thread, until {@link #stop}. */
    void run() throws IOException, InterruptedException {
        // The start can no longer fail, and the store may be written before the journal is.
        journal.upgrade();
        loop.run(this);
        // It reads the journal, which is about to be closed.
        MoreExecutors.shutdownAndAwaitTermination(chronicler, Duration.ofSeconds(2));
    }

    /** Nothing needs saving: whatever left this process was synced first. */
    void stop() throws InterruptedException {
        LOG.info("site {} is stopping", site.name());
        loop.stop();
        server.shutdownNow();
        peers.close();
        plans.close();
        engine.stop();
    }

    @Override
    public void save(List<Effects.JournalChange> changes) throws IOException {
        for (CoordinatorHook hook : hooks) {
            hook.beforeJournalWrite();
        }
        List<Effects.JournalChange> dated = chronicle.withDates(UPGRADE.withVersions(changes));
        journal.commit(dated);
        chronicle.saved(dated);
    }

    @Override
    public void perform(Effects effects) {
        effects.messages().forEach(peers::send);
        effects.engine().forEach(this::command);
        effects.store().forEach(store::perform);
        effects.store().forEach(storeWatch::note);
        effects.store().forEach(nightSweeper::note);
    }

    private void fromStore(StoreEvent event) {
        sealWatch.note(event);
        post(event);
    }

    private void post(StoreEvent event) {
        var unused = loop.post(new Event.FromStore(event));
    }

    /** All of a site is built around its peers, so it starts anew, as after a crash. Its engine runs on. */
    private void enter(FederationFile next) {
        synchronized (lastFile) {
            next.write(StateFolder.federationIn(site.state()));
            LOG.info(
                    "epoch {} has begun, and the federation is now {}; the site ends, to be started again",
                    next.federation().epoch(),
                    next.fingerprint());
            Runtime.getRuntime().halt(Main.EXIT_NEW_EPOCH);
        }
    }

    /** Between two of the core's events, so that each is judged under one file. */
    private void adopt(FederationFile next) {
        synchronized (lastFile) {
            next.write(StateFolder.federationIn(site.state()));
        }
        var unused = loop.call(core -> {
                    members.follow(next);
                    return next;
                })
                .join();
    }

    /** A deleted file can still be written and locked, but what the site promised in it would be gone at the next start. */
    private void haltOnLossOf(Path file) {
        FileIdentity opened = FileIdentity.of(file);
        Threads.repeat(watch, 1_000, 1_000, () -> {
            if (opened.hasChanged()) {
                Main.halt(
                        "its state was deleted or replaced; start the site again",
                        new NoSuchFileException(file.toString()));
            }
        });
    }

    /** An ordinary catch-up is over before the first look. */
    private void logRegister() {
        var unused = loop.read(SiteCore::registerTrouble)
                .thenAcceptAsync(
                        trouble -> {
                            if (!trouble.orElse("").equals(loggedTrouble)) {
                                loggedTrouble = trouble.orElse("");
                                trouble.ifPresentOrElse(
                                        words -> LOG.warn("site {} binds no name: {}", site.name(), words),
                                        () -> LOG.info("site {} takes part in the register", site.name()));
                            }
                        },
                        watch);
    }

    private JobPhases jobPhases() {
        return new JobPhases(phases, chronicle, site.federation().federation(), site.name());
    }

    private List<KnownFile> knownUnder(String root) {
        return heldFiles.knownUnder(root);
    }

    private boolean command(EngineCommand command) {
        return phases.send(command, engine::send);
    }

    private SiteCore recoverCore(Context context, Recovered recovered) throws IOException {
        if (recovered.entries().isEmpty()) {
            LOG.warn("the journal is empty, so this site catches up as one that lost its disk."
                    + " (The sites of a new federation are prepared with `quorate site init`.)");
        }
        List<Effects.JournalChange> changes = new ArrayList<>(StateCheck.changesForStart(site, journal, recovered));
        changes.addAll(UPGRADE.formerJobsIn(journal.reader()));
        if (journal.hasLostCommits()) {
            LOG.warn("the journal lacks commits that it had synced, so this site catches up as one that lost its disk");
            changes.add(Register.lostJournal(site.federation().federation(), site.name(), recovered));
        }
        if (!changes.isEmpty()) {
            journal.commit(changes);
            recovered = journal.recover();
        }
        Site recoveredSite = new Site(context, site.queue(), Custody.RECENT_JOBS, recovered, CoreLoop.nowMillis());
        heapWatch = new HeapWatch(site.queue().heap(), recoveredSite::permanentBytes, metrics);
        SiteCore core = recoveredSite;
        for (CoordinatorHook hook : hooks) {
            LOG.warn("fault injection is on the classpath: {}", hook.getClass().getName());
            core = hook.wrap(core, context);
        }
        return core;
    }
}
