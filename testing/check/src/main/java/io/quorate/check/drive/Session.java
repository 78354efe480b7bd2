package io.quorate.check.drive;

import io.quorate.check.data.Specifications;
import io.quorate.check.record.Recorder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** What all the actors of one run share. The sites are those that a request may name now, and the faults the founders' f. */
record Session(
        CommandLine commandLine,
        Recorder recorder,
        Ledger ledger,
        Refills refills,
        Specifications specifications,
        List<String> sites,
        int faults,
        Duration patience) {
    /** The same run, for a client with another home. */
    Session at(Path home) {
        CommandLine elsewhere = new CommandLine(commandLine.launcher(), home, commandLine.scratch());
        return new Session(elsewhere, recorder, ledger, refills, specifications, sites, faults, patience);
    }

    /** The same run and home, for a client of another release. */
    Session from(Path launcher) {
        CommandLine other = new CommandLine(launcher, commandLine.home(), commandLine.scratch());
        return new Session(other, recorder, ledger, refills, specifications, sites, faults, patience);
    }

    Client client(String name) {
        return new Client(this, name, null);
    }
}
