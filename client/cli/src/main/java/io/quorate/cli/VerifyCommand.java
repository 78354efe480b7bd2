package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.Outcome;
import io.quorate.client.ResultFolder;
import io.quorate.protocol.model.JobInputs;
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
        Outcome outcome = ResultFolder.verify(Client.readFederation(main.home()).notary(), folder);
        main.terminal().result(document(outcome), List.of(line(folder, outcome)));
    }

    static JsonObject document(Outcome outcome) {
        return Json.object(
                "id", outcome.job().getId(),
                "verified", true,
                "inputs", JobInputs.names(outcome.job().getSpecification()),
                "supersedes", outcome.job().getSupersedesList(),
                "resultDigest", outcome.resultDigest(),
                "parts", outcome.parts().size(),
                "bytes", bytesOf(outcome),
                "witnesses", outcome.witnesses());
    }

    static String line(Path folder, Outcome outcome) {
        List<String> superseded = outcome.job().getSupersedesList();
        return folder + " is verified: job " + outcome.job().getId() + ", "
                + Units.count(outcome.parts().size(), "part") + ", " + Units.describeBytes(bytesOf(outcome))
                + ", certified by " + String.join(", ", outcome.witnesses()) + ", result "
                + outcome.resultDigest().orElseThrow()
                + " (input " + JobInputs.describe(outcome.job().getSpecification()) + ")"
                + (superseded.isEmpty() ? "" : ", which supersedes job " + String.join(", ", superseded));
    }

    private static long bytesOf(Outcome outcome) {
        return outcome.parts().stream().mapToLong(Part::getLengthBytes).sum();
    }
}
