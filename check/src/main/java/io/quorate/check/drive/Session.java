package io.quorate.check.drive;

import io.quorate.check.data.Specifications;
import io.quorate.check.record.Recorder;
import java.time.Duration;
import java.util.List;

/** What all the actors of one run share. */
record Session(
        CommandLine commandLine,
        Recorder recorder,
        Ledger ledger,
        Specifications specifications,
        List<String> sites,
        int faults,
        Duration patience) {
    Client client(String name) {
        return new Client(this, name, null);
    }
}
