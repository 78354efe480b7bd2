package io.quorate.check.drive;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.check.data.Dataset;
import io.quorate.check.data.Oracle;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Download;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Part;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Event.Verb;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A user of the command line, all of whose requests and answers are recorded.
 *
 * @param lifetime after which each of its commands is killed; null to let them finish
 */
record Client(Session session, String name, Duration lifetime) {
    /** Beyond its own time limit, for a JVM to start and end on a crowded host. */
    private static final Duration GRACE = Duration.ofSeconds(60);

    Client dyingAfter(Duration time) {
        return new Client(session, name, time);
    }

    Call submit(String id, Specification specification, Duration timeout, List<String> how) {
        List<String> arguments = new ArrayList<>(List.of("submit", id, "--timeout", timeout.toMillis() + "ms"));
        arguments.addAll(session.specifications().options(specification));
        arguments.addAll(how);
        return call(Verb.SUBMIT, id, specification.key(), arguments, null);
    }

    Call await(String id, Duration timeout) {
        return call(Verb.WAIT, id, null, List.of("wait", id, "--timeout", timeout.toMillis() + "ms"), null);
    }

    Call status(String id) {
        return call(Verb.STATUS, id, null, List.of("status", id), null);
    }

    Call cancel(String id) {
        return call(Verb.CANCEL, id, null, List.of("cancel", id), null);
    }

    Call jobs() {
        return call(Verb.JOBS, null, null, List.of("jobs"), null);
    }

    Call put(String as, Dataset files) {
        String timeout = session.patience().toMillis() + "ms";
        List<String> arguments = List.of("dataset", "put", as, files.folder().toString(), "--timeout", timeout);
        return call(Verb.PUT, as, files.manifestSha256(), arguments, null);
    }

    Call remove(Dataset dataset) {
        return call(Verb.REMOVE, dataset.name(), null, List.of("dataset", "rm", dataset.name()), null);
    }

    /** A client that dies in its download comes back, and repeats it into the same folder. */
    void fetch(String id, boolean alsoVerify) {
        Path folder = session.commandLine().scratch().resolve("get-" + UUID.randomUUID());
        List<String> arguments = List.of("get", id, folder.toString());
        Client survivor = session.client(name);
        Call call = call(Verb.GET, id, null, arguments, folder);
        if (call.ending() == Ending.KILLED) {
            call = survivor.call(Verb.GET, id, null, arguments, folder);
        }
        try {
            if (alsoVerify && call.download() != null) {
                survivor.verify(id, folder, call.download());
            }
            if (Files.exists(folder)) {
                MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void verify(String id, Path folder, Download download) throws IOException {
        List<String> arguments = List.of("verify", folder.toString());
        call(Verb.VERIFY, id, null, arguments, null);
        for (Part part : download.parts()) {
            if (part.length() > 0) {
                byte[] bytes = Files.readAllBytes(folder.resolve(part.name()));
                bytes[bytes.length / 2] ^= 1;
                Files.write(folder.resolve(part.name()), bytes);
                call(Verb.VERIFY_SPOILT, id, null, arguments, null);
                return;
            }
        }
    }

    private Call call(Verb verb, String subject, String specification, List<String> words, Path downloadFolder) {
        List<String> arguments =
                Stream.concat(words.stream(), Stream.of("--json")).toList();
        CommandLine.Result result = lifetime == null
                ? session.commandLine().run(arguments, session.patience().plus(GRACE), Ending.HUNG)
                : session.commandLine().run(arguments, lifetime, Ending.KILLED);
        Call call = new Call(
                name,
                verb,
                subject,
                specification,
                arguments,
                result.startMillis(),
                result.endMillis(),
                result.ending(),
                result.exit(),
                result.reply(),
                result.errors(),
                downloadFolder != null && Files.exists(downloadFolder.resolve("_SUCCESS"))
                        ? read(downloadFolder)
                        : null);
        session.recorder().add(call);
        session.ledger().learn(call);
        return call;
    }

    private static Download read(Path folder) {
        try (Stream<Path> listing = Files.list(folder)) {
            List<Part> parts = new ArrayList<>();
            List<String> lines = new ArrayList<>();
            Hasher joined = Hashing.sha256().newHasher();
            for (Path file : listing.sorted().toList()) {
                String fileName = file.getFileName().toString();
                if (!fileName.startsWith("_") && !fileName.startsWith(".")) {
                    byte[] bytes = Files.readAllBytes(file);
                    parts.add(new Part(
                            fileName,
                            bytes.length,
                            Hashing.sha256().hashBytes(bytes).toString()));
                    lines.addAll(Oracle.lines(bytes));
                    joined.putBytes(bytes);
                }
            }
            Path receipt = folder.resolve("_RECEIPT");
            return new Download(
                    parts,
                    Files.exists(receipt) ? Base64.getEncoder().encodeToString(Files.readAllBytes(receipt)) : "",
                    joined.hash().toString(),
                    Oracle.digestSorted(lines));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
