package io.quorate.bench.scenario;

import io.quorate.bench.rig.Workbench;
import java.util.Locale;

/** The things to measure, in an order that seldom needs new input. */
public enum Scenario {
    /** Each kind of night in turn, without faults. */
    NIGHTS(Contests::nights),
    /** An ordinary night on sites and peers that have never run a job. The sites have had time to rehearse. */
    COLD(Contests::cold),
    /** An ordinary night through the command line, against other checkouts if there are any. */
    VERSIONS(Contests::versions),
    /** An ordinary and a quarter-end night, against the peers. */
    PEERS(Contests::peers),
    /** Links of 0 ms against links of 80 ms. */
    LATENCY(Overheads::latency),
    /** Four voting sites against one alone. */
    VOTING(Overheads::voting),
    /** Input of ten times a site's memory. */
    MEMORY(Overheads::memory),
    /** A corrupt map, damaged input, a machine killed or paused, a slow site and a trickling one. */
    FAULTS(bench -> new Faults(bench).small()),
    /** The main number: an active site goes dark, at each of several moments. */
    DARK(bench -> new Faults(bench).dark()),
    /** The main number: an active site returns garbage, from each of several moments on. */
    GARBAGE(bench -> new Faults(bench).garbage()),
    /** The main number for each input, assignment of stripes, victim and moment, and what liars cost. */
    SWEEP(Sweep::run),
    /** A night from files that no site has read, and a prepared night with a site lost. */
    PREPARED(PreparedNights::run),
    /** A standby, warm or new, a deadline and a third replica, in time and in cost. */
    STANDBY(bench -> new Faults(bench).standbys()),
    /** What dynamic allocation costs an active site and a standby. It needs workers. */
    ALLOCATION(Faults::allocation),
    /** The latency of very small jobs. */
    TINY(TinyJobs::run),
    /** Word count and sort, against the peers. */
    JOBS(Contests::jobs),
    /** A site that withholds, trickles or is slow, against a dark one. */
    LATE(BadNights::lateSites),
    /** A prepared night with a dark site, and a coordinator or an engine that restarts. */
    RESTARTS(BadNights::restarts),
    /** Slow, killed and corrupting machines beside a dark site. */
    MACHINES(BadMachines::run),
    /** A bank that fills one reduce, and one that delivers 100,000 files. */
    BANKS(AwkwardBanks::run),
    /** Small jobs from 64 clients, and a night beside them. */
    CROWD(Crowd::run);

    private interface Body {
        void run(Workbench bench) throws Exception;
    }

    @SuppressWarnings("ImmutableEnumChecker") // Each is a function without state.
    private final Body body;

    Scenario(Body body) {
        this.body = body;
    }

    public void run(Workbench bench) throws Exception {
        body.run(bench);
    }

    /** As it is written on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
