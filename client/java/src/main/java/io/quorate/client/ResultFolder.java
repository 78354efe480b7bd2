package io.quorate.client;

import static io.quorate.transport.DurableFiles.sync;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Notary;
import io.quorate.protocol.wire.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job's output on the client's disk: {@code part-r-00000} and so on, {@code _RECEIPT} and {@code _SUCCESS}. */
public final class ResultFolder {
    public static final String RECEIPT = "_RECEIPT";
    public static final String SUCCESS = "_SUCCESS";

    /** A job with this parameter set to {@code true} has no file for an empty part, as with Hadoop's {@code LazyOutputFormat}. */
    public static final String OMIT_EMPTY_PARTS = "quorate.omit.empty.parts";

    /** Readers of such folders skip names that start with an underscore. */
    static final String TEMPORARY = "_temporary-";

    private ResultFolder() {}

    public static String partName(int index) {
        return String.format(Locale.ROOT, "part-r-%05d", index);
    }

    static String nameOfMapsPart(int index) {
        return partName(index).replace("-r-", "-m-");
    }

    /** Gives a trial's parts the names that Hadoop gives those of a job without reducers. */
    public static void nameAsPartsOfMaps(Path folder) {
        try (FolderLock unused = FolderLock.take(folder)) {
            for (int index = 0; Files.exists(folder.resolve(partName(index))); index++) {
                Files.move(
                        folder.resolve(partName(index)),
                        folder.resolve(nameOfMapsPart(index)),
                        StandardCopyOption.ATOMIC_MOVE);
            }
            sync(folder);
        } catch (IOException e) {
            throw QuorateException.refused("write to " + folder, e);
        }
    }

    /** Does for a trial's parts what {@link #OMIT_EMPTY_PARTS} does for a job's. */
    public static void deleteEmptyParts(Path folder) throws IOException {
        for (String name : names(folder)) {
            if (name.startsWith("part-") && Files.size(folder.resolve(name)) == 0) {
                Files.delete(folder.resolve(name));
            }
        }
    }

    /** Checks the receipt against the federation's keys, and every byte against the receipt. Uses no network. */
    public static Outcome verify(Notary notary, Path folder) {
        if (!Files.isDirectory(folder)) {
            throw QuorateException.refused(folder + " is not a folder; name one that `quorate get` wrote");
        }
        try {
            Outcome outcome = readReceipt(notary, folder);
            if (outcome.state() != JobState.COMMITTED) {
                throw unverified(folder, "its receipt is that of a job without a result");
            }
            Set<String> extra = names(folder);
            List<Part> parts = outcome.parts();
            Map<String, Content> expected = new LinkedHashMap<>();
            for (int index : outcome.partsWithFiles()) {
                String name = extra.contains(nameOfMapsPart(index)) ? nameOfMapsPart(index) : partName(index);
                if (!extra.remove(name) || !Files.isRegularFile(folder.resolve(name))) {
                    throw unverified(folder, name + " is missing");
                }
                expected.put(name, Content.of(parts.get(index)));
            }
            requireContents(folder, expected);
            extra.removeIf(name -> name.startsWith("_") || name.startsWith("."));
            if (!extra.isEmpty()) {
                throw unverified(folder, Untrusted.line(extra.iterator().next()) + " is not part of the result");
            }
            return outcome;
        } catch (IOException e) {
            throw QuorateException.refused("read " + folder, e);
        }
    }

    static void requireParts(Path folder, Outcome outcome) {
        List<Part> parts = outcome.parts();
        Map<String, Content> expected = new LinkedHashMap<>();
        outcome.partsWithFiles().forEach(index -> expected.put(partName(index), Content.of(parts.get(index))));
        requireContents(folder, expected);
    }

    private static Outcome readReceipt(Notary notary, Path folder) throws IOException {
        Receipts.Finding finding = findingIn(notary, folder);
        if (finding instanceof Receipts.Rejected rejected) {
            throw unverified(folder, RECEIPT + " is rejected: " + rejected.reason());
        }
        return new Outcome((Receipts.Proven) finding);
    }

    static Receipts.Finding findingIn(Notary notary, Path folder) throws IOException {
        Path file = folder.resolve(RECEIPT);
        if (!Files.isRegularFile(file)) {
            return new Receipts.Rejected("it is missing");
        }
        if (Files.size(file) > 3L * Limits.MAX_PROPOSAL_BYTES) {
            return new Receipts.Rejected("it is larger than any receipt");
        }
        return Receipts.verify(notary, ByteString.copyFrom(Files.readAllBytes(file)));
    }

    /** Hashes on all cores, and reports the first bad file in the order given. */
    private static void requireContents(Path folder, Map<String, Content> expected) {
        Optional<QuorateException> failure = List.copyOf(expected.keySet()).parallelStream()
                .map(name -> check(folder, name, expected.get(name)))
                .flatMap(Optional::stream)
                .findFirst();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private static Optional<QuorateException> check(Path folder, String name, Content expected) {
        try {
            return Optional.of(Content.of(folder.resolve(name)))
                    .filter(found -> !found.equals(expected))
                    .map(found -> unverified(
                            folder, name + " has " + describe(found) + ", and the receipt says " + describe(expected)));
        } catch (IOException e) {
            return Optional.of(QuorateException.refused("read " + folder, e));
        }
    }

    private static String describe(Content content) {
        return content.lengthBytes() + " bytes with SHA-256 " + Digests.hex(content.sha256());
    }

    static Set<String> names(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).collect(Collectors.toCollection(TreeSet::new));
        }
    }

    private static QuorateException unverified(Path folder, String reason) {
        return new QuorateException(QuorateException.Kind.UNVERIFIED, folder + " does not verify: " + reason);
    }
}
