package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.JobState;
import io.quorate.client.QuorateException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "cancel",
        description = "Cancels a job, unless it has ended. Its ID stays taken.",
        footer = {"%nExamples:", "  quorate cancel settle-0104"})
final class CancelCommand extends Subcommand {
    @Parameters(paramLabel = "ID")
    String id;

    @Override
    int run(Client client, Terminal terminal) {
        JobState state = client.cancel(id).state();
        if (state != JobState.CANCELLED) {
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "job " + id + " has already " + state + ", and stays so; `quorate "
                            + (state == JobState.COMMITTED
                                    ? "get " + id + " DIR` fetches its result"
                                    : "logs " + id + "` says why"));
        }
        terminal.result(Json.object("id", id, "state", state), List.of("job " + id + " is cancelled"));
        return DONE;
    }
}
