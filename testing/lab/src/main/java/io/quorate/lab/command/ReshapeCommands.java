package io.quorate.lab.command;

import io.quorate.lab.site.Reshaping;
import io.quorate.protocol.model.Federation;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab add-site}, {@code retire-site} and {@code tolerate}. */
final class ReshapeCommands {
    private ReshapeCommands() {}

    @Command(
            name = "add-site",
            description = "Have the operators approve a new site, and start it. It has no dataset until a refill.",
            footer = {"%nExamples:", "  quorate lab add-site e", "  quorate lab add-site e --replacing a"})
    static void addSite(
            @Mixin Home home,
            @Parameters(paramLabel = "SITE") String site,
            @Option(names = "--replacing", paramLabel = "SITE", description = "Retire this one in the same step.")
                    Optional<String> leaving)
            throws IOException, InterruptedException {
        change(home, Optional.of(site), leaving, Optional.empty());
    }

    @Command(
            name = "retire-site",
            description = "Have the other sites' operators retire a site, and stop it.",
            footer = {"%nExamples:", "  quorate lab retire-site a"})
    static void retireSite(@Mixin Home home, @Parameters(paramLabel = "SITE") String site)
            throws IOException, InterruptedException {
        change(home, Optional.empty(), Optional.of(site), Optional.empty());
    }

    @Command(
            description = "Have the operators change f, the number of faulty sites to tolerate.",
            footer = {"%nExamples:", "  quorate lab tolerate 2"})
    static void tolerate(@Mixin Home home, @Parameters(paramLabel = "F") int faults)
            throws IOException, InterruptedException {
        change(home, Optional.empty(), Optional.empty(), Optional.of(faults));
    }

    private static void change(Home home, Optional<String> joining, Optional<String> leaving, Optional<Integer> faults)
            throws IOException, InterruptedException {
        Federation now =
                new Reshaping(home.lab()).change(joining, leaving, faults).federation();
        System.out.printf(
                "epoch %d has begun, with the sites %s and f=%d%n",
                now.epoch(), String.join(", ", now.sites()), now.faults());
    }
}
