package io.quorate.cli;

import io.quorate.client.Client;
import io.quorate.client.Dataset;
import io.quorate.client.Holding;
import io.quorate.client.JobRequest;
import io.quorate.client.QuorateException;
import io.quorate.client.Untrusted;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Priority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The options with which {@code submit} first does what {@code prepare} and {@code dataset adopt} do. */
final class FreshInput {
    @Option(
            names = "--from",
            paramLabel = "PATH",
            description = "First prepares the files under PATH, and adopts them as the input, unless ID is bound.")
    Optional<String> path = Optional.empty();

    @Option(names = "--expect", paramLabel = "FILE", description = "With --from: as in dataset adopt.")
    Optional<Path> expected = Optional.empty();

    @Option(names = "--delivered", paramLabel = "NIGHT", description = "As --from, for that night's sealed files.")
    Optional<String> night = Optional.empty();

    @Option(names = "--without-bank", paramLabel = "CODE", description = "With --delivered: as in dataset adopt.")
    List<String> withoutBanks = new ArrayList<>();

    /** Whether any of these options is given. Refuses those that do not go together. */
    boolean isGiven(List<String> datasets) {
        if ((path.isEmpty() && expected.isPresent()) || (night.isEmpty() && !withoutBanks.isEmpty())) {
            throw QuorateException.refused("--expect goes with --from, and --without-bank with --delivered");
        }
        if (path.isEmpty() && night.isEmpty()) {
            return false;
        }
        if (path.isPresent() == night.isPresent() || !night.map(Nights::isValid).orElse(true)) {
            throw QuorateException.refused("give either --from, or --delivered with a night's name of " + Nights.RULE);
        }
        if (datasets.size() != 1) {
            throw QuorateException.refused("--from and --delivered make one dataset, so give --input once");
        }
        return true;
    }

    /**
     * The repeat of a bound job reads nothing again. Any other job has the files adopted even if the name is bound, since they
     * may have changed, and it must not run on the former ones.
     */
    void bind(
            Main main,
            Client client,
            String job,
            String name,
            Optional<JobRequest> toPrepare,
            Priority priority,
            Supplier<Duration> timeLeft) {
        Optional<List<String>> lines = expected.map(DatasetCommand.Adopt::readLines);
        if (client.hasJob(job)) {
            // Without that dataset it is another job, which the submission says.
            client.findDataset(name).ifPresent(bound -> {
                requireSame(bound);
                lines.ifPresent(each -> client.requireFiles(name, each, timeLeft.get()));
            });
            return;
        }
        if (!Names.isValid(name)) {
            // Not only after the scan.
            throw QuorateException.refused(
                    "'" + Untrusted.line(name) + "' cannot be a dataset's name: use " + Names.RULE);
        }
        Terminal terminal = main.terminal();
        toPrepare.ifPresent(request -> prepare(main, client, request, timeLeft));
        client.hashAt(priority);
        Holding holding = night.isPresent()
                ? DatasetCommand.bindSealed(
                        main, priority, nights -> nights.adopt(name, night.get(), withoutBanks, timeLeft.get()))
                : lines.isPresent()
                        ? client.adopt(name, path.get(), lines.get(), timeLeft.get())
                        : client.adopt(name, path.get(), timeLeft.get());
        DatasetCommand.warnOfOthers(terminal, holding);
        terminal.note(DatasetCommand.describe(holding));
    }

    private void prepare(Main main, Client client, JobRequest request, Supplier<Duration> timeLeft) {
        night.ifPresent(name -> PrepareCommand.fillHoles(main, name, timeLeft.get()));
        String root = path.orElseGet(() -> Nights.rootOf(night.get()));
        PrepareCommand.warnOf(client.prepare(root, request, timeLeft.get()), main.terminal());
    }

    private void requireSame(Dataset bound) {
        boolean isSame = bound.base().isEmpty()
                && (night.isPresent()
                        ? bound.night().equals(night) && withoutBanks.containsAll(bound.withoutBanks())
                        : bound.root().equals(path.get().replaceFirst("/+$", "")));
        if (!isSame) {
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "dataset " + bound.name() + " is bound to other files; `quorate dataset show " + bound.name()
                            + "` describes them. Give --input another name");
        }
    }
}
