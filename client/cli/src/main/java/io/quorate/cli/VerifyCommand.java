package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.Outcome;
import io.quorate.client.ResultFolder;
import io.quorate.protocol.wire.Part;
import io.quorate.transport.Units;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

@Command(
        name = "verify",
        description = "Checks a downloaded result against its receipt and the federation's keys, offline.",
        footer = {"%nExamples:", "  quorate verify result"})
final class VerifyCommand implements Runnable {
    @ParentCommand
    Main main;

    @Parameters(paramLabel = "DIR")
    Path folder;

    @Override
    public void run() {
        print(
                main.terminal(),
                folder,
                ResultFolder.verify(Client.readFederation(main.home()).notary(), folder));
    }

    static void print(Terminal terminal, Path folder, Outcome outcome) {
        long bytes = outcome.parts().stream().mapToLong(Part::getLengthBytes).sum();
        List<String> superseded = outcome.job().getSupersedesList();
        terminal.result(
                Json.object(
                        "id",
                        outcome.job().getId(),
                        "verified",
                        true,
                        "supersedes",
                        superseded,
                        "resultDigest",
                        outcome.resultDigest(),
                        "parts",
                        outcome.parts().size(),
                        "bytes",
                        bytes,
                        "witnesses",
                        outcome.witnesses()),
                List.of(folder + " is verified: job " + outcome.job().getId() + ", "
                        + Units.count(outcome.parts().size(), "part") + ", " + Units.describeBytes(bytes)
                        + ", certified by "
                        + String.join(", ", outcome.witnesses()) + ", result "
                        + outcome.resultDigest().orElseThrow()
                        + (superseded.isEmpty() ? "" : ", which supersedes job " + String.join(", ", superseded))));
    }
}
