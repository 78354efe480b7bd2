package io.quorate.client;

import static io.quorate.transport.DurableFiles.sync;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.api.FolderNames;
import io.quorate.api.HiddenFiles;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Receipt;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A job's output on the client's disk: {@code part-r-00000} and so on, in the job's folders if it has any, {@code _RECEIPT} and {@code _SUCCESS}. */
public final class ResultFolder {
    public static final String RECEIPT = "_RECEIPT";
    public static final String SUCCESS = "_SUCCESS";

    /** A job with this parameter set to {@code true} has no file for an empty part, as with Hadoop's {@code LazyOutputFormat}. */
    public static final String OMIT_EMPTY_PARTS = "quorate.omit.empty.parts";

    /** Hadoop's adapter sets this parameter to {@code true} for a job without reducers. */
    private static final String MAP_ONLY = "map-only";

    /** Readers of such folders skip names that start with an underscore. */
    static final String TEMPORARY = "_temporary-";

    /** It lists every file: some four million. */
    private static final int MAX_FOLDERS_RECEIPT_BYTES = 256 << 20;

    private ResultFolder() {}

    public static String partName(int index) {
        return String.format(Locale.ROOT, "part-r-%05d", index);
    }

    /** A job that omits empty parts keeps the file of one for which it has this counter. */
    static String counterOfBlankPart(int index) {
        return String.format(Locale.ROOT, "quorate::BLANK_PART_%05d", index);
    }

    static String nameOfMapsPart(int index) {
        return partName(index).replace("-r-", "-m-");
    }

    /** Whether all parts in a folder with these names must have Hadoop's names for those of a job without reducers. */
    static boolean hasPartsOfMaps(Set<String> names, Outcome outcome) {
        return outcome.isSet(MAP_ONLY)
                && !outcome.hasFolders()
                && names.stream().anyMatch(name -> name.startsWith("part-m-"));
    }

    /** Gives a trial's parts the names that Hadoop gives those of a job without reducers. */
    public static void nameAsPartsOfMaps(Path folder) {
        try (FolderLock lock = FolderLock.take(folder)) {
            for (int index = 0; Files.exists(folder.resolve(partName(index))); index++) {
                lock.requireHeld();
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
    public static Outcome verify(SignatureVerifier verifier, Path folder) {
        return verifyWithin(verifier, folder, Folders.TOP);
    }

    /** The same for one of the result's folders: it holds all that the job wrote there, and nothing else. */
    public static Outcome verifyOnly(SignatureVerifier verifier, Path folder, String only) {
        return verifyWithin(verifier, folder, folderName(only));
    }

    /** Without the slash that a shell adds. */
    static String folderName(String typed) {
        String name = CharMatcher.is('/').trimTrailingFrom(typed);
        if (!FolderNames.isValid(name)) {
            throw QuorateException.refused(
                    "'" + Untrusted.line(typed) + "' cannot be a folder of a result: use " + FolderNames.RULE);
        }
        return name;
    }

    private static Outcome verifyWithin(SignatureVerifier verifier, Path folder, String only) {
        if (!Files.isDirectory(folder)) {
            throw QuorateException.refused(folder + " is not a folder; name one that `quorate get` wrote");
        }
        try {
            Outcome outcome = readReceipt(verifier, folder, only);
            Map<String, Content> expected = new LinkedHashMap<>();
            boolean ofMaps = hasPartsOfMaps(names(folder), outcome);
            for (ResultFile file : outcome.files()) {
                String path = ofMaps ? nameOfMapsPart(file.part()) : file.path();
                if (!Files.isRegularFile(FileTree.resolve(folder, path))) {
                    throw unverified(folder, path + " is missing");
                }
                expected.put(path, file.content());
            }
            requireContents(folder, expected, Optional.empty());
            for (Path stranger : new FileTree(
                            FileTree.resolve(folder, only),
                            expected.keySet().stream()
                                    .map(path -> FileTree.resolve(folder, path))
                                    .toList())
                    .strangers()) {
                String name = stranger.getFileName().toString();
                if (!(outcome.hasFolders()
                        ? HiddenFiles.isHidden(name)
                        : name.startsWith("_") || name.startsWith("."))) {
                    throw unverified(folder, folder.relativize(stranger) + " is not part of the result");
                }
            }
            return outcome;
        } catch (IOException e) {
            throw QuorateException.refused("read " + folder, e);
        }
    }

    /** Whether the folder has every part of the result, with or without its receipt. Other files do not matter. */
    public static boolean hasPartsOf(Outcome outcome, Path folder) throws IOException {
        boolean ofMaps = hasPartsOfMaps(names(folder), outcome);
        return outcome.files().stream()
                .allMatch(file -> check(
                                folder,
                                ofMaps ? nameOfMapsPart(file.part()) : file.path(),
                                file.content(),
                                Optional.empty())
                        .isEmpty());
    }

    static void requireParts(Path folder, Outcome outcome, Optional<Deadline> deadline) {
        Map<String, Content> expected = new LinkedHashMap<>();
        outcome.files().forEach(file -> expected.put(file.path(), file.content()));
        requireContents(folder, expected, deadline);
    }

    private static Outcome readReceipt(SignatureVerifier verifier, Path folder, String only) throws IOException {
        Receipts.Finding finding = findingIn(verifier, folder);
        if (finding instanceof Receipts.Rejected rejected) {
            throw unverified(folder, RECEIPT + " is rejected: " + rejected.reason());
        }
        Receipts.Proven proven = (Receipts.Proven) finding;
        Outcome outcome = new Outcome(proven);
        if (outcome.state() != JobState.COMMITTED) {
            throw unverified(folder, "its receipt is that of a job without a result");
        }
        if (!outcome.hasFolders()) {
            if (!only.equals(Folders.TOP)) {
                throw unverified(folder, "its receipt is that of a job without folders");
            }
            return outcome;
        }
        Receipts.Listing listing =
                proven.listing().orElseThrow(() -> unverified(folder, "its receipt does not list the job's folders"));
        if (!Folders.isWithin(only, listing.folder())) {
            throw unverified(folder, "its receipt covers just one folder; check that with --only " + listing.folder());
        }
        return new Outcome(new Receipts.Proven(proven.job(), proven.outcome(), Optional.of(listing.within(only))));
    }

    static Receipts.Finding findingIn(SignatureVerifier verifier, Path folder) throws IOException {
        Path file = folder.resolve(RECEIPT);
        if (!Files.isRegularFile(file)) {
            return new Receipts.Rejected("it is missing");
        }
        if (Files.size(file) > (listsFolders(file) ? MAX_FOLDERS_RECEIPT_BYTES : 3L * Limits.MAX_PROPOSAL_BYTES)) {
            return new Receipts.Rejected("it is larger than any receipt");
        }
        return Receipts.verify(verifier, ByteString.copyFrom(Files.readAllBytes(file)));
    }

    private static boolean listsFolders(Path receipt) throws IOException {
        byte[] start = Receipt.newBuilder()
                .setVersion(Receipts.VERSION_WITH_FOLDERS)
                .build()
                .toByteArray();
        try (InputStream in = Files.newInputStream(receipt)) {
            return Arrays.equals(in.readNBytes(start.length), start);
        }
    }

    /** Hashes on all cores, and reports the first bad file in the order given. */
    private static void requireContents(Path folder, Map<String, Content> expected, Optional<Deadline> deadline) {
        Optional<QuorateException> failure = List.copyOf(expected.keySet()).parallelStream()
                .map(name -> check(folder, name, expected.get(name), deadline))
                .flatMap(Optional::stream)
                .findFirst();
        if (failure.isPresent()) {
            throw failure.get();
        }
    }

    private static Optional<QuorateException> check(
            Path folder, String name, Content expected, Optional<Deadline> deadline) {
        try {
            return Optional.of(Content.of(FileTree.resolve(folder, name), deadline))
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
        return new QuorateException(
                QuorateException.Kind.UNVERIFIED, folder + " does not verify: " + Untrusted.line(reason));
    }
}
