package io.quorate.lab.site;

import com.google.common.net.HostAndPort;
import io.quorate.client.FolderLock;
import io.quorate.lab.LabException;
import io.quorate.lab.links.Direction;
import io.quorate.lab.links.LinkControl;
import io.quorate.lab.plan.Addresses;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.SitePlan;
import io.quorate.lab.process.Role;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.PublicHalf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Does what a federation's operators and their init systems do to change its sites or f. A repeat finishes an interrupted one. */
public final class Reshaping {
    private final Lab lab;
    private final LabHome home;

    public Reshaping(Lab lab) {
        this.lab = lab;
        this.home = lab.home();
    }

    /** Returns once the sites that were running, and the new one, are ready in the new epoch. */
    public FederationFile change(Optional<String> joining, Optional<String> leaving, Optional<Integer> faults)
            throws IOException, InterruptedException {
        try (LabLock unused = LabLock.onAll(home.lab().resolve("reshaping.lock"))) {
            LabPlan before = lab.runningPlan();
            List<SitePlan> sites = new ArrayList<>(before.sites());
            joining.ifPresent(name -> sites.add(planOfNew(name, before)));
            leaving.map(before::site).ifPresent(sites::remove);
            sites.sort(Comparator.comparing(SitePlan::name));
            LabPlan after = before.with(sites, faults.orElse(before.faults()));
            List<SitePlan> running = new ArrayList<>();
            for (SitePlan site : before.sites()) {
                if (isRunning(site) && sites.contains(site)) {
                    running.add(site);
                }
            }
            if (whyNotYet(before, after).isPresent() || after.equals(before)) {
                approveEverywhere(before, joining, leaving, after.faults());
                new Waiting().whileThereIs(() -> whyNotYet(before, after));
            }
            enter(before, after, running, joining.map(after::site));
            return file();
        }
    }

    /** It is like the first site. */
    private SitePlan planOfNew(String name, LabPlan plan) {
        if (name.length() != 1 || name.charAt(0) < 'a' || name.charAt(0) >= 'a' + Addresses.MAX_SITES) {
            throw LabException.usage("a lab's site is named by one letter from a to z, not '%s'", name);
        }
        if (plan.siteNames().contains(name)) {
            throw LabException.usage("this lab has a site %s already", name);
        }
        SitePlan model = plan.sites().get(0);
        return new SitePlan(name, model.workers(), model.cores(), model.heapBytes(), model.store(), model.settings());
    }

    private void approveEverywhere(LabPlan plan, Optional<String> joining, Optional<String> leaving, int faults)
            throws IOException, InterruptedException {
        Optional<PublicHalf> half = joining.map(name -> keysOf(name, plan));
        var unused = file().planFor(half.map(PublicHalf::asSite), leaving, faults);
        List<String> options = new ArrayList<>(List.of("--faults", Integer.toString(faults)));
        half.map(keys -> keys.writeInto(home.site(keys.member().name()).identity()))
                .ifPresent(file -> options.addAll(List.of("--add", file.toString())));
        leaving.ifPresent(name -> options.addAll(List.of("--retire", name)));
        // A site is retired without its help, as far as the others are enough.
        boolean needsLeaver = file().federation().quorum() == plan.sites().size();
        Parallel.forEach(lab.setups(plan), site -> {
            if (needsLeaver || !leaving.equals(Optional.of(site.name()))) {
                site.operate("approve", options);
            }
        });
    }

    private PublicHalf keysOf(String site, LabPlan plan) {
        Path folder = home.site(site).identity();
        Identity identity =
                Files.exists(folder.resolve(Identity.FILE)) ? Identity.load(folder) : Identity.create(folder, site);
        return new PublicHalf(
                identity.member(),
                Optional.of(
                        HostAndPort.fromString(plan.addresses().clientLink(site).toString())));
    }

    /** The first site to enter the epoch has its file. */
    private Optional<String> whyNotYet(LabPlan before, LabPlan after) throws IOException {
        for (SitePlan site : before.sites()) {
            Path entered = home.site(site.name()).state().resolve("last-federation.toml");
            if (Files.exists(entered)) {
                follow(FederationFile.read(entered));
            }
        }
        return hasBecome(after) ? Optional.empty() : Optional.of("the change of sites; `quorate sites` shows why");
    }

    @SuppressWarnings("try")
    private void follow(FederationFile entered) throws IOException {
        if (entered.federation().epoch() > file().federation().epoch()) {
            try (FolderLock lock = FolderLock.takeAmongUsers(home.root())) {
                file().following(entered).orElseThrow().write(home.federationFile());
            }
        }
    }

    private void enter(LabPlan before, LabPlan after, List<SitePlan> running, Optional<SitePlan> joining)
            throws IOException, InterruptedException {
        try (LabLock unused = LabLock.onLab(home)) {
            // They would end by themselves, unless they are cut off.
            lab.processes()
                    .kill(process -> process.role() == Role.COORDINATOR
                            && after.siteNames().contains(process.name()));
            for (SitePlan site : before.sites()) {
                if (!after.sites().contains(site)) {
                    lab.processes().kill(Target.of(site)::includes);
                }
            }
            for (SiteSetup site : lab.setups(after)) {
                site.writeConfiguration();
            }
            if (joining.isPresent()) {
                SiteSetup site = lab.setup(after, joining.get());
                Lab.resetFaults(site.faults(), after.tap());
                if (!Files.exists(site.folder().state())) {
                    site.operate("init", List.of("--new-store"));
                }
            }
            relink(before, after);
        }
        List<SitePlan> starting = new ArrayList<>(running);
        joining.ifPresent(starting::add);
        Parallel.forEach(
                starting, site -> new Mishaps(lab).restart(Target.of(site)).awaitReady());
    }

    /** The counts of bytes start from zero, since they are laid out by the sites. */
    private void relink(LabPlan before, LabPlan after) throws IOException, InterruptedException {
        List<Direction> cuts = new ArrayList<>(new LinkControl(before).cuts());
        cuts.retainAll(Direction.allAmong(after.siteNames()));
        lab.processes().kill(process -> process.role() == Role.LINKS);
        Files.deleteIfExists(home.byteCounts());
        home.save(after);
        if (!lab.tryLinks(after)) {
            throw LabException.failed("the links do not start:%n%s", Waiting.tail(home.log("links")));
        }
        new LinkControl(after).cut(cuts);
    }

    private boolean isRunning(SitePlan site) throws IOException {
        return !lab.processes().list(Target.of(site)::includes).isEmpty();
    }

    private boolean hasBecome(LabPlan plan) {
        FederationFile file = file();
        return file.federation().sites().equals(plan.siteNames())
                && file.federation().faults() == plan.faults();
    }

    private FederationFile file() {
        return FederationFile.read(home.federationFile());
    }
}
