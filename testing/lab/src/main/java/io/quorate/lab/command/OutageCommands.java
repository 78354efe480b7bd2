package io.quorate.lab.command;

import com.google.common.base.Splitter;
import io.quorate.lab.site.Mishaps;
import io.quorate.lab.site.SiteStarter;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that strike processes, links and whole disks. */
final class OutageCommands {
    private static final String TARGET = "A site (a), a machine (a1), a:coordinator or a:engine.";

    private OutageCommands() {}

    @Command(
            description = "SIGKILL the target's processes.",
            footer = {"%nExamples:", "  quorate lab kill a", "  quorate lab kill b:coordinator"})
    static void kill(@Mixin Home home, @Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.kill(mishaps.target(target));
    }

    @Command(
            description = "Freeze the target's processes.",
            footer = {"%nExamples:", "  quorate lab pause b"})
    static void pause(@Mixin Home home, @Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.pause(mishaps.target(target));
    }

    @Command(
            description = "Let the target's frozen processes go on.",
            footer = {"%nExamples:", "  quorate lab resume b"})
    static void resume(@Mixin Home home, @Parameters(paramLabel = "TARGET", description = TARGET) String target)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.resume(mishaps.target(target));
    }

    @Command(
            description = "Start whatever of the target is down.",
            footer = {"%nExamples:", "  quorate lab restart a --wait"})
    static void restart(
            @Mixin Home home,
            @Parameters(paramLabel = "TARGET", description = TARGET) String target,
            @Option(names = "--wait", description = "Return only when the site is ready, or only needs input.")
                    boolean wait)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        SiteStarter starter = mishaps.restart(mishaps.target(target));
        if (wait) {
            starter.awaitReady();
        }
    }

    @Command(
            description = "Silently drop a site's traffic, the clients' too.",
            footer = {"%nExamples:", "  quorate lab cut b", "  quorate lab cut b --one-way"})
    static void cut(
            @Mixin Home home,
            @Parameters(paramLabel = "SITE") String site,
            @Option(names = "--one-way", description = "Drop only what the site sends.") boolean oneWay)
            throws IOException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.cut(mishaps.site(site), oneWay);
    }

    @Command(
            description = "Silently drop the traffic between groups of sites. Clients still reach all.",
            footer = {"%nExamples:", "  quorate lab partition a,b c,d"})
    static void partition(@Mixin Home home, @Parameters(paramLabel = "SITE,...", arity = "2..*") List<String> sides)
            throws IOException {
        new Mishaps(home.lab())
                .partition(sides.stream().map(Splitter.on(',')::splitToList).toList());
    }

    @Command(
            description = "Kill a site and empty its disks. If it was running, it starts again.",
            footer = {"%nExamples:", "  quorate lab wipe c"})
    static void wipe(@Mixin Home home, @Parameters(paramLabel = "SITE") String site)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.wipe(mishaps.site(site));
    }

    @Command(
            description = "Keep a copy of a site's disks as they are now.",
            footer = {"%nExamples:", "  quorate lab snapshot c"})
    static void snapshot(@Mixin Home home, @Parameters(paramLabel = "SITE") String site)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.snapshot(mishaps.site(site));
    }

    @Command(
            description = "Kill a site and put its snapshot back. If it was running, it starts again.",
            footer = {"%nExamples:", "  quorate lab rollback c"})
    static void rollback(@Mixin Home home, @Parameters(paramLabel = "SITE") String site)
            throws IOException, InterruptedException {
        Mishaps mishaps = new Mishaps(home.lab());
        mishaps.rollBack(mishaps.site(site));
    }

    @Command(
            description = "End every corruption, lie, full disk, slowness, cut, partition and pause.",
            footer = {"%nExamples:", "  quorate lab heal"})
    static void heal(@Mixin Home home) throws IOException, InterruptedException {
        new Mishaps(home.lab()).heal();
    }
}
