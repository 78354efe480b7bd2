package io.quorate.lab.site;

import io.quorate.faults.control.FaultFolder;
import io.quorate.lab.LabException;
import io.quorate.lab.links.LinkControl;
import io.quorate.lab.links.LinksMain;
import io.quorate.lab.plan.Addresses;
import io.quorate.lab.plan.Host;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.SitePlan;
import io.quorate.lab.plan.Wishes;
import io.quorate.lab.process.LabProcess;
import io.quorate.lab.process.Launch;
import io.quorate.lab.process.Processes;
import io.quorate.lab.process.Role;
import io.quorate.protocol.model.Levels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One lab's life: up, down, and the restart of its parts. */
public final class Lab {
    // Links fail to start when they lose a race for their addresses; after so many, it is something else.
    private static final int MAX_TRIES_FOR_ADDRESSES = 5;

    private final LabHome home;
    private final Checkout checkout;
    private final Host host;
    private final Processes processes;

    public Lab(LabHome home, Checkout checkout) throws IOException {
        this.home = home;
        this.checkout = checkout;
        this.host = Host.current();
        this.processes = new Processes(home.root(), home.processRecords());
    }

    public LabHome home() {
        return home;
    }

    public Processes processes() {
        return processes;
    }

    public SiteSetup setup(LabPlan plan, SitePlan site) {
        return new SiteSetup(home, plan, site, releaseOf(site), host);
    }

    private Checkout releaseOf(SitePlan site) {
        Path note = home.site(site.name()).release();
        try {
            return Files.exists(note) ? new Checkout(Path.of(Files.readString(note))) : checkout;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Takes effect at the site's next start. Empty stands for the checkout of the lab's command. */
    void install(SitePlan site, Optional<Checkout> release) throws IOException {
        Path note = home.site(site.name()).release();
        if (release.isEmpty() || release.get().equals(checkout)) {
            Files.deleteIfExists(note);
        } else {
            Files.createDirectories(note.getParent());
            Files.writeString(note, release.get().root().toString());
        }
    }

    public List<SiteSetup> setups(LabPlan plan) {
        return plan.sites().stream().map(site -> setup(plan, site)).toList();
    }

    public boolean isUp() throws IOException {
        return !processes.list(process -> process.role() == Role.LINKS).isEmpty();
    }

    public LabPlan runningPlan() throws IOException {
        LabPlan plan = home.plan();
        if (!isUp()) {
            throw LabException.usage("the lab in %s is down; start it with 'quorate lab up'", home.root());
        }
        return plan;
    }

    /** Returns when every site is ready. If it fails or is interrupted, it leaves no process. */
    public LabPlan up(Wishes wishes) throws IOException, InterruptedException {
        if (home.holdsOthersFiles()) {
            throw LabException.usage("%s holds files that a lab would overwrite; use another home", home.root());
        }
        Optional<Checkout> release = wishes.release().map(Checkout::built);
        // Judged once before the lock, whose file would be the first change to the home.
        wishes.toPlan(lastPlan(), host, new Addresses(0));
        try (LabLock unused = LabLock.onLab(home)) {
            Optional<LabPlan> last = lastPlan();
            LabPlan wanted =
                    wishes.toPlan(last, host, last.map(LabPlan::addresses).orElse(new Addresses(0)));
            try (DownUnlessKept guard = new DownUnlessKept(processes)) {
                processes.killAll();
                LabPlan plan = startLinks(wanted, last.isPresent());
                configure(plan, last.isEmpty(), release);
                startSites(plan);
                guard.keep();
                return plan;
            }
        }
    }

    public void down() throws IOException, InterruptedException {
        if (home.hasLab()) {
            // A start that is still waiting holds the lock, and gives up when its processes die.
            processes.killAllWithoutForgetting();
            try (LabLock unused = LabLock.onLab(home)) {
                processes.killAll();
            }
        }
    }

    /** Starts whatever of the target is down. The caller holds the site's lock. */
    public SiteStarter start(LabPlan plan, Target target) throws IOException, InterruptedException {
        SiteStarter starter = new SiteStarter(setup(plan, target.site()), processes, new Waiting());
        starter.start(target);
        return starter;
    }

    private Optional<LabPlan> lastPlan() throws IOException {
        return Files.exists(home.foundedMark()) ? Optional.of(home.plan()) : Optional.empty();
    }

    private LabPlan startLinks(LabPlan wanted, boolean hasAddresses) throws IOException, InterruptedException {
        List<Addresses> candidates = new ArrayList<>(Addresses.candidates());
        if (hasAddresses) {
            candidates.add(0, wanted.addresses());
        }
        int tries = 0;
        for (Addresses addresses : candidates) {
            if (addresses.looksFree()) {
                LabPlan plan = wanted.at(addresses);
                home.save(plan);
                if (tryLinks(plan)) {
                    return plan;
                }
                if (++tries == MAX_TRIES_FOR_ADDRESSES) {
                    throw LabException.failed("the links do not start:%n%s", Waiting.tail(home.log("links")));
                }
            }
        }
        throw LabException.failed("other programs hold every block of ports that a lab can use");
    }

    boolean tryLinks(LabPlan plan) throws IOException, InterruptedException {
        List<String> command = Checkout.lightJava("1g", checkout.classpath("lab", List.of()));
        command.addAll(List.of(LinksMain.class.getName(), home.root().toString()));
        LabProcess links =
                processes.start(new Launch(Role.LINKS, "links", command, Map.of(), home.lab(), home.log("links")));
        while (links.isAlive()) {
            try {
                new LinkControl(plan).heal();
                return true;
            } catch (IOException notYet) {
                Thread.sleep(20);
            }
        }
        return false;
    }

    private void configure(LabPlan plan, boolean isNew, Optional<Checkout> release)
            throws IOException, InterruptedException {
        Founding founding = new Founding(home, plan, release.orElse(checkout));
        if (isNew) {
            // Another release is the one before this.
            founding.createKeys(release.isPresent() ? Levels.CURRENT.oldest() : Levels.CURRENT.newest());
        } else {
            founding.updateAddresses();
        }
        if (release.isPresent()) {
            for (SitePlan site : plan.sites()) {
                install(site, release);
            }
        }
        for (SiteSetup setup : setups(plan)) {
            setup.writeConfiguration();
            resetFaults(setup.faults(), plan.tap());
        }
        if (isNew) {
            founding.writeFirstJournals();
        }
    }

    static void resetFaults(FaultFolder faults, boolean tap) throws IOException {
        faults.heal();
        Files.createDirectories(faults.tap().getParent());
        if (!tap) {
            Files.deleteIfExists(faults.tap());
        } else if (!Files.exists(faults.tap())) {
            Files.createFile(faults.tap());
        }
    }

    private void startSites(LabPlan plan) throws IOException, InterruptedException {
        Waiting waiting = new Waiting();
        Parallel.forEach(setups(plan), setup -> {
            SiteStarter starter = new SiteStarter(setup, processes, waiting);
            starter.start(Target.of(setup.site()));
            starter.awaitReady();
        });
    }
}
