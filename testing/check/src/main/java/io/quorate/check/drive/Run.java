package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.check.data.Specifications;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.drive.Schedule.Episode;
import io.quorate.check.drive.Schedule.Step;
import io.quorate.check.record.Event.End;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Setup;
import io.quorate.check.record.Event.Traffic;
import io.quorate.check.record.Federation;
import io.quorate.check.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;

/** One run of the check, from an empty folder to a finished record. It judges nothing. */
public final class Run {
    /** What "eventually" means here. The slowest documented recovery starts after 64 s; jobs take a few more. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final Duration DATASET_INTERVAL = Duration.ofSeconds(30);

    /** About what the longest errand takes. None is begun that would run on after the faults. */
    private static final Duration ERRAND = Duration.ofSeconds(30);

    /** A run fills the queue once, and once more for each of these in its duration. */
    private static final Duration RUSH_INTERVAL = Duration.ofMinutes(3);

    private static final Duration UPLOAD_INTERVAL = Duration.ofMinutes(2);

    /** A shorter run saves the minutes that the meddler, the finale, new keys and a last wipe would take. */
    private static final Duration LONG_RUN = Duration.ofMinutes(3);

    private static final Duration LAB_START_LIMIT = Duration.ofMinutes(11);

    /** The standing fault, if not null, is a lab command given first, to show that the check notices. */
    public record Options(
            long seed,
            Duration duration,
            int clients,
            int workers,
            String store,
            int largeJobs,
            boolean manyLies,
            boolean drills,
            boolean changes,
            Optional<Path> formerRelease,
            String standingFault) {}

    private final Path launcher;
    private final Path folder;
    private final Options options;
    private final Consumer<String> progress;
    private final Random seeds;

    /** Apart from the others, so that adding an errand changes no seed's faults, data or dice. */
    private final Random errandSeeds;

    /** Apart again, for the resumed uploads, the members and the historian. */
    private final Random lateSeeds;

    /** And again, for the meddler and the finale. */
    private final Random longRunSeeds;

    /** And for the jobs in stripes. */
    private final Random stripeSeeds;

    public Run(Path launcher, Path folder, Options options, Consumer<String> progress) {
        this.launcher = launcher;
        this.folder = folder;
        this.options = options;
        this.progress = progress;
        seeds = new Random(new SplittableRandom(options.seed()).nextLong());
        errandSeeds = new Random(new SplittableRandom(options.seed()).split().nextLong());
        lateSeeds =
                new Random(new SplittableRandom(options.seed()).split().split().nextLong());
        longRunSeeds = new Random(
                new SplittableRandom(options.seed()).split().split().split().nextLong());
        stripeSeeds = new Random(new SplittableRandom(~options.seed()).nextLong());
    }

    /** Starts a lab of its own in the folder, and takes it down again. */
    public void inLab() throws IOException {
        CommandLine commandLine = commandLine(folder.resolve("lab"));
        Runnable down = () -> commandLine.run(List.of("lab", "down"), PATIENCE, Ending.HUNG);
        Thread onInterrupt = new Thread(down);
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try (Recorder recorder = new Recorder(folder)) {
            List<String> up = new ArrayList<>(List.of("lab", "up", "--tap", "--cores", "4", "--heap", "1G"));
            up.addAll(List.of("--workers", "" + options.workers(), "--store", options.store()));
            // Half of the sites spill, so that there are files of set-aside records to spoil, whichever site is faulty.
            up.addAll(List.of("--set", "a:engine.exchange_memory=128K", "--set", "c:engine.exchange_memory=128K"));
            if (options.formerRelease().isEmpty()) {
                up.addAll(SealedDrill.QUOTA);
            }
            options.formerRelease().ifPresent(release -> up.addAll(List.of("--release", release.toString())));
            CommandLine.Result started = commandLine.run(up, LAB_START_LIMIT, Ending.HUNG);
            if (started.exit() != 0) {
                throw new IOException("the lab did not start: " + started.errors());
            }
            Session session = open(commandLine, recorder);
            if (options.changes()) {
                changeSites(session);
            } else {
                exercise(session);
            }
        } finally {
            down.run();
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
            MoreFiles.deleteRecursively(commandLine.scratch(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Only the clients' side, against a federation that is already running. Its faults are someone else's work. */
    public void against(Path home) throws IOException {
        CommandLine commandLine = commandLine(home);
        try (Recorder recorder = new Recorder(folder)) {
            Session session = open(commandLine, recorder);
            Auditor auditor = new Auditor(session, fork());
            Supplier supplier = new Supplier(session, fork());
            Removals removals = new Removals(session);
            Errands porter = new Errands(session, supplier, removals, "porter", forkLate());
            underLoad(
                    session,
                    supplier,
                    errands(session, supplier, removals),
                    // No traffic is counted here, so Hadoop's jars may travel.
                    () -> porter.resumeUpload(true),
                    () -> sleepUninterruptibly(options.duration()));
            progress.accept("waiting for every job, asking after old ones, then fetching each result");
            auditor.demandResults();
            new Historian(session, forkLate()).inquire(auditor.reachableSites(), options.duration());
            auditor.fetch(session.ledger().jobs(Job::isCommitted));
            recorder.add(new End(System.currentTimeMillis()));
        } finally {
            MoreFiles.deleteRecursively(commandLine.scratch(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void exercise(Session session) throws IOException {
        Schedule schedule = new Schedule(fork(), session.sites(), options.workers(), options.manyLies());
        Supplier supplier = new Supplier(session, fork());
        Lab lab = new Lab(session, supplier::refill);
        Auditor auditor = new Auditor(session, fork());
        Nemesis nemesis = new Nemesis(session, lab, auditor);
        Meter meter = new Meter(session, lab, supplier, fork());
        if (options.standingFault() != null && !lab.strike(options.standingFault())) {
            throw new IOException("the lab refused: " + options.standingFault());
        }
        // Taken before any job, so that a rollback forgets as much as it can, until the schedule takes a newer one.
        Parallel.forEach(session.sites(), 4, site -> lab.tend("snapshot " + site));
        for (int number = 0; number < options.largeJobs(); number++) {
            progress.accept("counting the traffic of large job " + (number + 1));
            meter.measure(number);
        }
        if (options.duration().isZero()) {
            drill(nemesis, supplier);
        } else {
            StripedJobs striped = new StripedJobs(session, new Random(stripeSeeds.nextLong()));
            progress.accept("counting the traffic of two jobs in stripes");
            striped.measure(lab, meter.idleBytesPerSecond());
            long bytesBefore = lab.linkBytes();
            long startMillis = System.currentTimeMillis();
            Removals removals = new Removals(session);
            List<Runnable> errands = errands(session, supplier, removals);
            Errands courier = new Errands(session, supplier, removals, "courier", forkForErrands());
            errands.add(() -> courier.deliver(lab));
            Errands clerk = new Errands(session, supplier, removals, "clerk", new Random(options.seed()));
            errands.add(() -> clerk.prepareAndCorrect(lab));
            Errands porter = new Errands(session, supplier, removals, "porter", forkLate());
            Errands intruder = new Errands(session, supplier, removals, "intruder", forkForLongRuns());
            Finale finale = new Finale(nemesis, intruder, forkForLongRuns(), progress);
            underLoad(session, supplier, errands, () -> porter.resumeUpload(false), () -> {
                if (play(schedule, nemesis) && striped.loseSiteBetweenStripes(nemesis, progress) && isLong()) {
                    finale.play();
                }
            });
            progress.accept("waiting for every job, then fetching each result without one of its holders");
            auditor.demandResults();
            long endMillis = System.currentTimeMillis();
            session.recorder()
                    .add(new Traffic(
                            lab.linkBytes() - bytesBefore, startMillis, endMillis, meter.idleBytesPerSecond()));
            lab.awaitCopies();
            nemesis.sweep(fork());
            drill(nemesis, supplier);
            Members members = new Members(session, lab, forkLate());
            members.admit();
            fillShortQueue(session, lab, schedule, removals);
            progress.accept("overstepping roles, and asking after old jobs");
            members.overstep();
            if (isLong()) {
                changeKeysAndWipe(session, lab, nemesis, members);
                removals.revisitOldest(session.client("keeper"));
            }
            new Historian(session, forkLate()).inquire(session.sites(), options.duration());
            lab.awaitDeletion(removals.ids());
        }
        lab.recordTapsAndInjections();
        session.recorder().add(new End(System.currentTimeMillis()));
    }

    private void changeSites(Session session) throws IOException {
        Supplier supplier = new Supplier(session, fork());
        Lab lab = new Lab(session, supplier::refill);
        Auditor auditor = new Auditor(session, fork());
        ChangeDrill drill = new ChangeDrill(session, lab, auditor, fork(), progress);
        underLoad(session, supplier, List.of(), () -> {}, () -> drill.play(options.formerRelease()));
        progress.accept("waiting for every job, asking after old ones, then fetching each result");
        auditor.demandResults();
        lab.awaitCopies();
        new Historian(session, forkLate()).inquire(session.sites(), List.of(), Duration.ZERO);
        auditor.fetch(session.ledger().jobs(Job::isCommitted));
        lab.recordTapsAndInjections();
        session.recorder().add(new End(System.currentTimeMillis()));
    }

    /** After the traffic has been counted, since a query's jars and a rebuild are outside its bound. */
    private void drill(Nemesis nemesis, Supplier supplier) {
        if (!options.drills()) {
            return;
        }
        Session session = nemesis.session();
        Drills drills = new Drills(nemesis, options.manyLies(), fork(), progress);
        List<Job> before = session.ledger().jobs(Job::isCommitted);
        underLoad(session, supplier, List.of(), () -> {}, drills::playUnderLoad);
        nemesis.auditor().demandResults();
        drills.playAlone();
        nemesis.auditor().fetch(session.ledger().jobs(job -> job.isCommitted() && !before.contains(job)));
    }

    private List<Runnable> errands(Session session, Supplier supplier, Removals removals) {
        List<Runnable> errands = new ArrayList<>(List.of(
                new Errands(session, supplier, removals, "author", forkForErrands())::otherKindsOfJob,
                new Errands(session, supplier, removals, "keeper", forkForErrands())::removeAndChain,
                new StripedJobs(session, new Random(stripeSeeds.nextLong()))::submitAndFetch));
        if (isLong()) {
            errands.add(
                    new Errands(session, supplier, removals, "meddler", forkForLongRuns())::meddleOnCompressedInput);
        }
        return errands;
    }

    private boolean isLong() {
        return options.duration().compareTo(LONG_RUN) >= 0;
    }

    /** The restart that shortens the queue is also a chance for something removed to come back. */
    private void fillShortQueue(Session session, Lab lab, Schedule schedule, Removals removals) {
        progress.accept("restarting every site with a short queue, and filling it");
        lab.restartWith(Rush.SHORT_QUEUE);
        Rush rush = new Rush(session, lab, schedule, forkForErrands());
        List<Runnable> actors = List.of(() -> removals.revisitAll(session.client("keeper")), () -> {
            for (int number = 0; number <= options.duration().dividedBy(RUSH_INTERVAL); number++) {
                rush.play(number, options.manyLies() && number % 2 == 0);
            }
            if (options.drills()) {
                rush.passStalledJob();
            }
        });
        Parallel.forEach(actors, actors.size(), Runnable::run);
    }

    /** The wiped site must learn the whole run again, from decisions that a retired key has signed. */
    private void changeKeysAndWipe(Session session, Lab lab, Nemesis nemesis, Members members) throws IOException {
        List<String> sites = new ArrayList<>(session.sites());
        Collections.shuffle(sites, forkLate());
        progress.accept("revoking a client, replacing the keys of " + sites.get(0) + ", and wiping " + sites.get(1));
        members.revokeGuestAndReplaceKeys(sites.get(0));
        lab.restartWith(List.of());
        members.returnRevoked();
        List<Job> before = session.ledger().jobs(Job::isCommitted);
        nemesis.play(new Episode(false, sites.subList(1, 2), List.of(new Step(0, "wipe " + sites.get(1))), 0));
        nemesis.auditor().fetch(session.ledger().jobs(job -> job.isCommitted() && !before.contains(job)));
    }

    /** However slow the host, there is one episode within f and one beyond. Says whether the sites are restored. */
    private boolean play(Schedule schedule, Nemesis nemesis) {
        long deadline = System.currentTimeMillis() + options.duration().toMillis();
        for (int played = 0; played < 2 || System.currentTimeMillis() < deadline; played++) {
            Episode episode = schedule.next();
            progress.accept((episode.beyondF() ? "beyond f: " : "within f: ") + episode.description());
            if (!nemesis.play(episode)) {
                progress.accept("the sites were not restored; no more faults");
                return false;
            }
        }
        return true;
    }

    private void underLoad(
            Session session, Supplier supplier, List<Runnable> errands, Runnable upload, Runnable meanwhile) {
        supplier.supply();
        if (session.ledger().datasetsInUse().isEmpty()) {
            throw new IllegalStateException("the first dataset was not accepted; see " + Recorder.FILE_NAME);
        }
        long lastErrandMillis =
                System.currentTimeMillis() + options.duration().minus(ERRAND).toMillis();
        CountDownLatch over = new CountDownLatch(1);
        List<Runnable> actors = new ArrayList<>();
        actors.add(() -> {
            try {
                meanwhile.run();
            } finally {
                over.countDown();
            }
        });
        actors.add(() -> {
            while (!awaitUninterruptibly(over, DATASET_INTERVAL)) {
                supplier.supply();
            }
        });
        actors.add(() -> {
            do {
                upload.run();
            } while (!awaitUninterruptibly(over, UPLOAD_INTERVAL));
        });
        for (int number = 1; number <= options.clients(); number++) {
            Load load = new Load(session, "client" + number, fork());
            actors.add(() -> {
                while (over.getCount() > 0) {
                    load.step();
                }
            });
        }
        for (Runnable errand : errands) {
            actors.add(() -> {
                do {
                    errand.run();
                } while (over.getCount() > 0 && System.currentTimeMillis() < lastErrandMillis);
            });
        }
        Parallel.forEach(actors, actors.size(), Runnable::run);
    }

    private Session open(CommandLine commandLine, Recorder recorder) throws IOException {
        String text = Homes.federation(commandLine.home());
        recorder.add(
                new Setup(options.seed(), options.workers(), text, System.currentTimeMillis(), PATIENCE.toMillis()));
        Federation federation = Federation.parse(text);
        return new Session(
                commandLine,
                recorder,
                new Ledger("s" + options.seed()),
                new Refills(),
                new Specifications(recorder, commandLine.scratch()),
                new CopyOnWriteArrayList<>(federation.siteNames()),
                federation.faults(),
                PATIENCE);
    }

    private CommandLine commandLine(Path home) throws IOException {
        return new CommandLine(launcher, home, Files.createDirectories(folder.resolve("scratch")));
    }

    private Random forkForErrands() {
        return new Random(errandSeeds.nextLong());
    }

    private Random forkForLongRuns() {
        return new Random(longRunSeeds.nextLong());
    }

    private Random forkLate() {
        return new Random(lateSeeds.nextLong());
    }

    private Random fork() {
        return new Random(seeds.nextLong());
    }
}
