package io.quorate.lab.command;

import com.google.common.base.Splitter;
import io.quorate.lab.site.Mishaps;
import io.quorate.lab.site.SiteStarter;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that strike processes, links and whole disks. */
record OutageCommands(Root root) {
    private static final String TARGET = "A site (a), a machine (a1), a:coordinator or a:engine.";

    @Command(description = "SIGKILL the target's processes.")
    void kill(@Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.kill(mishaps.target(target));
    }

    @Command(description = "Freeze the target's processes.")
    void pause(@Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.pause(mishaps.target(target));
    }

    @Command(description = "Let the target's frozen processes go on.")
    void resume(@Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.resume(mishaps.target(target));
    }

    @Command(description = "Start whatever of the target is down.")
    void restart(
            @Parameters(paramLabel = "TARGET", description = TARGET) String target,
            @Option(names = "--wait", description = "Return only when the site is ready.") boolean wait)
            throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        SiteStarter starter = mishaps.restart(mishaps.target(target));
        if (wait) {
            starter.awaitReady();
        }
    }

    @Command(description = "Silently drop a site's traffic, the clients' too.")
    void cut(
            @Parameters(paramLabel = "SITE") String site,
            @Option(names = "--one-way", description = "Drop only what the site sends.") boolean oneWay)
            throws IOException {
        Mishaps mishaps = mishaps();
        mishaps.cut(mishaps.site(site), oneWay);
    }

    @Command(description = "Silently drop the traffic between groups of sites. Clients still reach all.")
    void partition(@Parameters(paramLabel = "SITE,...", arity = "2..*") List<String> sides) throws IOException {
        mishaps().partition(sides.stream().map(Splitter.on(',')::splitToList).toList());
    }

    @Command(description = "Kill a site and empty its disks. If it was running, it starts again.")
    void wipe(@Parameters(paramLabel = "SITE") String site) throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.wipe(mishaps.site(site));
    }

    @Command(description = "Keep a copy of a site's disks as they are now.")
    void snapshot(@Parameters(paramLabel = "SITE") String site) throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.snapshot(mishaps.site(site));
    }

    @Command(description = "Kill a site and put its snapshot back. If it was running, it starts again.")
    void rollback(@Parameters(paramLabel = "SITE") String site) throws IOException, InterruptedException {
        Mishaps mishaps = mishaps();
        mishaps.rollBack(mishaps.site(site));
    }

    @Command(description = "End every corruption, lie, full disk, slowness, cut, partition and pause.")
    void heal() throws IOException, InterruptedException {
        mishaps().heal();
    }

    private Mishaps mishaps() throws IOException {
        return new Mishaps(root.lab());
    }
}
