package io.quorate.lab.command;

import io.quorate.client.Client;
import io.quorate.client.Holding;
import io.quorate.generator.Night;
import io.quorate.lab.LabException;
import io.quorate.lab.hosts.Bundle;
import io.quorate.lab.hosts.HostRunner;
import io.quorate.lab.hosts.HostSetup;
import io.quorate.lab.hosts.ListedHost;
import io.quorate.lab.hosts.NightShare;
import io.quorate.lab.hosts.SealingInPlace;
import io.quorate.lab.site.Waiting;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of a bundle's {@code host} script. Those that take a HOST are run on that host. */
final class HostCommands {
    private HostCommands() {}

    @Command(
            description = "Once, on every host, before the first start of any: write the sites' first journals.",
            footer = {"%nExamples:", "  host found a-head"})
    static void found(@Parameters(paramLabel = "HOST") String host) throws IOException, InterruptedException {
        new HostRunner(setup(host)).found();
    }

    @Command(
            description = "Start whatever of this host's share is down.",
            footer = {"%nExamples:", "  host start a-head"})
    static void start(@Parameters(paramLabel = "HOST") String host) throws IOException, InterruptedException {
        new HostRunner(setup(host)).start();
    }

    @Command(
            description = "Kill this host's share. Its data stays.",
            footer = {"%nExamples:", "  host stop a-head"})
    static void stop(@Parameters(paramLabel = "HOST") String host) throws IOException, InterruptedException {
        new HostRunner(setup(host)).stop();
    }

    @Command(
            description = "Show this host's processes and injected faults. Exits 0 if it is ready.",
            footer = {"%nExamples:", "  host status a-head --wait"})
    static int status(
            @Parameters(paramLabel = "HOST") String host,
            @Option(names = "--wait", description = "Until it is ready, for ten minutes at most.") boolean wait)
            throws IOException, InterruptedException {
        HostSetup setup = setup(host);
        HostRunner runner = new HostRunner(setup);
        if (wait) {
            new Waiting().whileThereIs(runner::whyNotReady);
        }
        runner.running()
                .forEach(process -> System.out.printf(
                        "%-11s pid %d%s%n", process.role(), process.pid(), process.paused() ? ", paused" : ""));
        setup.faults()
                .injections()
                .forEach(each ->
                        System.out.printf("injected    %d %s: %s%n", each.epochMillis(), each.kind(), each.detail()));
        Optional<String> obstacle = wait ? Optional.empty() : runner.whyNotReady();
        System.out.println(
                host + obstacle.map(reason -> " is waiting for " + reason).orElse(" is ready"));
        return obstacle.isEmpty() ? 0 : LabException.TIMED_OUT;
    }

    @Command(
            description = "Take back this host's orders to misbehave.",
            footer = {"%nExamples:", "  host heal a-head"})
    static void heal(@Parameters(paramLabel = "HOST") String host) throws IOException {
        setup(host).faults().heal();
    }

    @Command(
            description = "Write this host's share of a made-up night into its site's store.",
            footer = {"%nExamples:", "  host generate a-one --size 8G"})
    static void generate(
            @Parameters(paramLabel = "HOST") String host,
            @Mixin NightOptions options,
            @Option(
                            names = "--instead-of",
                            paramLabel = "HOST",
                            description = "Write the share of this host, which is down.")
                    Optional<String> absent)
            throws IOException, InterruptedException {
        HostSetup setup = setup(host);
        ListedHost owner = setup.plan().list().host(absent.orElse(host));
        NightShare share = new NightShare(setup, owner, options.night());
        Optional<String> sealed = options.sealedAs();
        long bytes = sealed.isPresent() ? share.writeSealed(sealed.get()) : share.write(options.root());
        System.out.println("wrote " + Units.describeBytes(bytes)
                + sealed.map(night -> " for night " + night).orElse(" under " + options.root()));
    }

    @Command(
            description = "On any one machine, after all have generated: bind the night to a name.",
            footer = {"%nExamples:", "  host adopt night --size 8G --expected expected.csv"})
    static void adopt(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin NightOptions options,
            @Option(names = "--expected", paramLabel = "FILE", description = "Write the settlement job's result here.")
                    Optional<Path> expected,
            @Option(names = "--timeout", defaultValue = "10m", paramLabel = "TIME") String timeout)
            throws IOException {
        if (options.sealedAs().isPresent()) {
            throw LabException.usage(
                    "close a sealed night with 'answer', and bind it with 'quorate dataset adopt --delivered'");
        }
        Night night = options.night();
        try (Client client = Client.open(Bundle.current().orElseThrow().home())) {
            Holding holding = client.adopt(name, options.root(), Duration.ofMillis(Units.millis(timeout)));
            DataCommands.print(name, holding);
            if (holding.dataset().files() != night.files().size()) {
                throw LabException.failed(
                        "the night has %d files; generate on every host, and adopt under another name",
                        night.files().size());
            }
        }
        if (expected.isPresent()) {
            Files.write(expected.get(), night.answer());
        }
    }

    @Command(
            description =
                    "On any machine: write the night's right result, and print its folder in the stores. If it is sealed, have its banks close it, and print --delivered=NIGHT.",
            footer = {"%nExamples:", "  host answer expected.csv --size 8G"})
    static void answer(@Parameters(paramLabel = "FILE") Path expected, @Mixin NightOptions options)
            throws IOException, InterruptedException {
        Files.write(expected, options.night().answer());
        Optional<String> sealed = options.sealedAs();
        if (sealed.isPresent()) {
            new SealingInPlace(Bundle.current().orElseThrow(), sealed.get()).closeAll(options.night());
        }
        System.out.println(sealed.map(night -> "--delivered=" + night).orElse(options.root()));
    }

    private static HostSetup setup(String host) throws IOException {
        return Bundle.current().orElseThrow().setup(host);
    }
}
