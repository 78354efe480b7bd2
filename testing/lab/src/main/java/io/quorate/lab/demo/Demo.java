package io.quorate.lab.demo;

import io.quorate.client.Client;
import io.quorate.client.JobCode;
import io.quorate.client.JobRequest;
import io.quorate.client.JobState;
import io.quorate.client.JobStatus;
import io.quorate.client.Outcome;
import io.quorate.client.ResultFolder;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Injection;
import io.quorate.faults.control.TaskFilter;
import io.quorate.lab.LabException;
import io.quorate.lab.data.Generation;
import io.quorate.lab.data.SealedGeneration;
import io.quorate.lab.plan.LabPlan;
import io.quorate.lab.plan.Wishes;
import io.quorate.lab.site.DownUnlessKept;
import io.quorate.lab.site.Folders;
import io.quorate.lab.site.Lab;
import io.quorate.lab.site.LabStatus;
import io.quorate.lab.site.Mishaps;
import io.quorate.transport.Units;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Quorate's story in a few lines. Every figure in them is read back from the run, and a false line ends it. */
public final class Demo {
    private static final String DATASET = "payments";
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    private final Lab lab;
    private final PrintStream out;
    private final long startNanos = System.nanoTime();

    public Demo(Lab lab, PrintStream out) {
        this.lab = lab;
        this.out = out;
    }

    public void run(int workers, long sizeBytes) throws IOException, InterruptedException {
        try (DownUnlessKept down = new DownUnlessKept(lab.processes());
                GoneIfInterrupted unused =
                        new GoneIfInterrupted(down, lab.home().root())) {
            tell("Starting four providers in " + lab.home().root());
            LabPlan plan = lab.up(Wishes.forWorkers(workers));
            tell("Sites " + String.join(", ", plan.siteNames()) + " are ready, " + plan.roundTripMillis()
                    + " ms apart. Any one of them may fail or lie.");
            byte[] answer = deliver(sizeBytes);
            try (Client client = Client.open(lab.home().root())) {
                settleThroughCorruption(client, "night-1");
                verify(client, "night-1", answer);
                JobStatus last = settleThroughOutage(client, "night-2");
                verify(client, "night-2", answer);
                out.println();
                tell("Each run moved " + Units.describeBytes(last.intermediateBytes()) + " inside a site. In all, "
                        + Units.describeBytes(LabStatus.of(lab).crossSiteBytes()) + " crossed between sites.");
            }
        }
        Folders.delete(lab.home().root());
        tell("The lab is down, and its folder removed.");
    }

    private byte[] deliver(long sizeBytes) throws IOException, InterruptedException {
        Generation.Generated generated = new SealedGeneration(DATASET, sizeBytes, 1)
                .run(lab, lab.home().root().resolve("banks"), PATIENCE);
        tell("Forty banks have sealed and delivered "
                + Units.describeBytes(generated.holding.dataset().totalBytes()) + " of payments to "
                + String.join(", ", generated.holding.holders())
                + ". Each has its acknowledgement, and has closed the night.");
        return generated.answer;
    }

    private void settleThroughCorruption(Client client, String job) throws IOException {
        out.println();
        tell(job + ": a and b settle them, and a bit is about to flip at a.");
        var faults = new Mishaps(lab).site("a").faults();
        faults.order(new Fault.Corrupt(Optional.empty(), Fault.Stage.MAP, 1, 1, TaskFilter.ANY));
        submit(client, job);
        JobStatus status = awaitCommit(client, job);
        List<Injection> flips = faults.injections();
        if (flips.isEmpty()) {
            throw LabException.failed("no bit flipped, so the demo has shown nothing");
        }
        tell("Machine " + flips.get(0).by() + " " + flips.get(0).detail() + ".");
        tell("The flip was outvoted after " + status.disputes() + " dispute(s). Tasks run: " + attempts(status) + ".");
    }

    private JobStatus settleThroughOutage(Client client, String job) throws IOException {
        out.println();
        Mishaps mishaps = new Mishaps(lab);
        submit(client, job);
        mishaps.cut(mishaps.site("b"), false);
        tell(job + ": a and b have begun again, and b goes dark without a word.");
        JobStatus status = awaitCommit(client, job);
        List<String> standIns = status.outcome().orElseThrow().witnesses().stream()
                .filter(site -> !site.equals("a") && !site.equals("b"))
                .toList();
        tell(
                standIns.isEmpty()
                        ? "Site b had finished its share just before; try a larger --size."
                        : "Site " + String.join(" and ", standIns)
                                + " took over, from its own copy of the input. Tasks run: " + attempts(status) + ".");
        return status;
    }

    private static void submit(Client client, String job) {
        client.submit(JobRequest.of(job, DATASET, JobCode.builtIn("settlement")).prefer(List.of("a", "b")), PATIENCE);
    }

    private JobStatus awaitCommit(Client client, String job) {
        boolean hasEnded = client.await(job, PATIENCE).isPresent();
        JobStatus status = client.status(job);
        if (status.state() != JobState.COMMITTED) {
            throw new LabException(
                    hasEnded ? LabException.FAILED : LabException.TIMED_OUT,
                    job + " did not commit: " + status.reason().orElse("it is still running") + ". The logs are in "
                            + lab.home().sites());
        }
        return status;
    }

    private void verify(Client client, String job, byte[] answer) throws IOException {
        Path folder = lab.home().root().resolve(job);
        client.get(job, folder);
        Outcome outcome = ResultFolder.verify(client.verifier(), folder);
        ByteArrayOutputStream result = new ByteArrayOutputStream();
        for (int part = 0; part < outcome.parts().size(); part++) {
            Files.copy(folder.resolve(ResultFolder.partName(part)), result);
        }
        if (!Arrays.equals(result.toByteArray(), answer)) {
            throw new LabException(LabException.NOT_VERIFIED, "the result in " + folder + " is not the right answer");
        }
        tell("Result " + outcome.resultDigest().orElseThrow().substring(0, 12) + ", certified by "
                + String.join(" and ", outcome.witnesses()) + ", verifies offline and equals the generator's answer.");
    }

    private static String attempts(JobStatus status) {
        return status.attempts().entrySet().stream()
                .map(each -> each.getKey() + " " + each.getValue())
                .collect(Collectors.joining(", "));
    }

    private void tell(String line) {
        out.printf("%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
    }
}
