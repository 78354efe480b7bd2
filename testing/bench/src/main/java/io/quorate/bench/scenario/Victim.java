package io.quorate.bench.scenario;

import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.client.SitesReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Aims faults at one site. Each method gives the orders that must stand before the job, and returns what is to happen
 * while it runs.
 *
 * @param faultFree the same job without a fault. Moments are percentages of its time
 */
record Victim(Sites sites, String name, Sample faultFree) {
    private static final long POLL_MILLIS = 10;

    /** The commands are in force before the job is submitted. In each, %s stands for the site. */
    Mishap before(String... commands) {
        List.of(commands).forEach(command -> sites.lab(command.replace("%s", name)));
        return Mishap.NONE;
    }

    Mishap at(int moment, String... commands) {
        return () -> {
            Thread.sleep((long) (faultFree.seconds() * 10 * moment));
            before(commands);
        };
    }

    /** The site computes a task of the last round, and goes dark in place of voting on it. */
    Mishap darkAtLastVote() throws IOException {
        return onLie("stall --round " + sites.lastRound(), "never finishes", 1, "cut %s");
    }

    /**
     * The site goes dark in place of its statement on that many stripes, when the ones before have left it. A proposal
     * of the outcome would carry the statement too, so the site also takes no part in the register once the job is bound.
     */
    Mishap darkAtStatement(int number) throws IOException {
        String from = number == 1 ? "" : " --from-statement " + number;
        Mishap cut = onLie("withhold --what statements" + from, "withheld statements", 1, "cut %s");
        return () -> {
            sites.awaitBinding();
            before("lie %s --how withhold --what register");
            cut.happen();
        };
    }

    /** The site's vote on a corrupt last map is held back until all of its reduces have finished. */
    Mishap corruptMapVotedLast() throws IOException {
        before("corrupt %s --at map --round 0 --task last", "lie %s --how stall --round 0 --task last");
        return onLie("stall --round " + sites.lastRound(), "never finishes", 2, "heal");
    }

    Mishap garbageFrom(int moment) {
        return at(moment, "corrupt %s --at map --rate 1", "corrupt %s --at reduce --rate 1");
    }

    Mishap garbageInRound(int round) {
        return before("corrupt %s --at reduce --rate 1 --round " + round);
    }

    /** How many bits the site has flipped so far. */
    long flips() throws IOException {
        return sites.countInjections(name, "flipped");
    }

    /** Whether the other sites ran more than they do without a fault. */
    boolean wasReplacedIn(Sample sample) {
        return attemptsOfOthers(sample) > attemptsOfOthers(faultFree);
    }

    /** An upper bound, since each look itself waits a little for the dark site. */
    double secondsUntilAllMissIt() {
        long startNanos = System.nanoTime();
        SitesReport report;
        do {
            report = sites.client().sites();
        } while (!report.views().values().stream()
                .allMatch(view -> view.getPeersList().stream()
                        .anyMatch(peer -> peer.getName().equals(name) && peer.getSilent())));
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private long attemptsOfOthers(Sample sample) {
        return sample.status().attempts().entrySet().stream()
                .filter(site -> !site.getKey().equals(name))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Orders a lie now. The mishap gives the command once the site has noted so many lies that start with these words. */
    private Mishap onLie(String how, String words, int lies, String command) throws IOException {
        long told = sites.countInjections(name, words);
        before("lie %s --how " + how);
        return () -> {
            while (sites.countInjections(name, words) < told + lies) {
                Thread.sleep(POLL_MILLIS);
            }
            before(command);
        };
    }
}
