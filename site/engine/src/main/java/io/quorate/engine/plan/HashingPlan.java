package io.quorate.engine.plan;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.HashingStep.Range;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.ChunksRead;
import io.quorate.store.HashMemory;
import io.quorate.store.Stamp;
import io.quorate.store.StoredFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** Cuts the hashing of a folder into steps of about equal cost, whether it holds one file or a million. */
public final class HashingPlan {
    // A tenth of a second of hashing, and a whole number of chunks.
    static final long STEP_BYTES = 2048L * Manifests.CHUNK_BYTES;
    // Opening and syncing a file, beside others, costs about as much as hashing this.
    private static final long BYTES_PER_FILE = 512 << 10;

    // The answer must fit one message.
    private static final int MAX_OPEN_PATHS = 100;

    private final String root;
    private final long requestNumber;
    private final Consumer<Surveyed> answer;
    private final Deque<HashingStep> steps = new ArrayDeque<>();
    private final List<ManifestFile> hashed = new ArrayList<>();
    /** By path, for the files that are partly hashed. */
    private final Map<String, List<ChunksRead>> ranges = new HashMap<>();

    private final String spool = UUID.randomUUID().toString();
    private boolean mayHaveSpooled;

    /** By path, as listed, of the files that are to be read. */
    private final Map<String, Stamp> expected = new HashMap<>();

    /** By path, of the files whose digests may be remembered. */
    private final Map<String, String> stamps = new HashMap<>();

    private ByteString listingDigest = ByteString.EMPTY;
    private List<String> openPaths = List.of();
    private long rememberedBytes;
    private int files;
    private boolean answered;

    public HashingPlan(SurveyFiles request, Consumer<Surveyed> answer) {
        this.root = request.getRoot();
        this.requestNumber = request.getRequest();
        this.answer = answer;
        steps.add(new HashingStep.ListFiles(root, request.getOnlyNewFiles(), request.getDerivedManifest()));
    }

    public boolean isAnswered() {
        return answered;
    }

    public int waitingSteps() {
        return steps.size();
    }

    /** To be performed after the answer, whatever that was. */
    public Optional<HashingStep> cleanUp() {
        return mayHaveSpooled ? Optional.of(new HashingStep.DeleteSpool(spool)) : Optional.empty();
    }

    /** The caller must give each step an answer. */
    public List<HashingStep> take(int most) {
        List<HashingStep> taken = new ArrayList<>();
        while (taken.size() < most && !steps.isEmpty()) {
            taken.add(steps.remove());
        }
        return taken;
    }

    public void ended(HashingResult report) {
        if (answered) {
            return;
        }
        if (report instanceof HashingResult.Listed listed) {
            listed(listed);
        } else if (report instanceof HashingResult.Hashed some) {
            hashed(some);
        } else if (report instanceof HashingResult.ManifestStored stored) {
            finish(Surveyed.newBuilder()
                    .setManifestDigest(stored.digest())
                    .setListingDigest(listingDigest)
                    .addAllOpenPaths(openPaths)
                    .setFiles(files)
                    .setRememberedBytes(rememberedBytes)
                    .setTotalBytes(hashed.stream()
                            .mapToLong(ManifestFile::getLengthBytes)
                            .sum()));
        } else if (report instanceof HashingResult.Failed failed) {
            finish(Surveyed.newBuilder().setError(failed.description()));
        }
    }

    private void listed(HashingResult.Listed listing) {
        files = listing.files().size();
        if (files == 0) {
            finish(Surveyed.newBuilder().setError("the store has no files under " + root));
            return;
        }
        listingDigest = StoredFile.digestOf(listing.files());
        openPaths = listing.files().stream()
                .filter(StoredFile::isAtRisk)
                .map(StoredFile::path)
                .limit(MAX_OPEN_PATHS)
                .toList();
        stamps.putAll(HashMemory.stampsOf(root, listing.files(), listing.epochMillis()));
        List<StoredFile> unknown = new ArrayList<>();
        for (StoredFile file : listing.files()) {
            if (listing.known().containsKey(file.path())) {
                hashed.add(listing.known().get(file.path()));
                rememberedBytes += file.lengthBytes();
            } else {
                unknown.add(file);
                expected.put(file.path(), Stamp.parse(file.stamp()));
            }
        }
        planHashing(unknown);
        storeManifestIfComplete();
    }

    private void planHashing(List<StoredFile> listing) {
        mayHaveSpooled = listing.stream().anyMatch(file -> file.lengthBytes() > STEP_BYTES);
        steps.addAll(stepsFor(root, listing, spool));
    }

    /** The spool is used only for files that are longer than a step. */
    public static List<HashingStep> stepsFor(String root, List<StoredFile> listing, String spool) {
        List<HashingStep> steps = new ArrayList<>();
        List<Range> step = new ArrayList<>();
        long cost = 0;
        for (StoredFile file : listing) {
            long offset = 0;
            do {
                long length = Math.min(STEP_BYTES, file.lengthBytes() - offset);
                // A large range gets a step to itself, which can run where the range lies.
                if (!step.isEmpty() && (cost + length > STEP_BYTES || length > STEP_BYTES / 2)) {
                    steps.add(new HashingStep.Hash(root, List.copyOf(step), spool));
                    step.clear();
                    cost = 0;
                }
                step.add(new Range(file.path(), file.lengthBytes(), offset, length));
                offset += length;
                cost += length + BYTES_PER_FILE;
            } while (offset < file.lengthBytes());
        }
        if (!step.isEmpty()) {
            steps.add(new HashingStep.Hash(root, step, spool));
        }
        return steps;
    }

    private void hashed(HashingResult.Hashed some) {
        some.stamps().forEach(this::compareWithListing);
        some.ranges().forEach((range, read) -> {
            read.stamps().forEach(stamp -> compareWithListing(range.path(), stamp));
            List<ChunksRead> ofFile = ranges.computeIfAbsent(range.path(), path -> new ArrayList<>());
            ofFile.add(read);
            if (ofFile.size() * STEP_BYTES >= range.fileBytes()) {
                steps.addFirst(new HashingStep.Index(range.path(), range.fileBytes(), ofFile, /* syncs= */ true));
                ranges.remove(range.path());
            }
        });
        hashed.addAll(some.files());
        storeManifestIfComplete();
    }

    /** A file can be replaced after it was listed, and be back before anyone lists it again. */
    private void compareWithListing(String path, Stamp read) {
        Stamp listed = expected.get(path);
        if (listed.isTrusted() ? !listed.isConfirmedBy(read) : listed.contradicts(read)) {
            stamps.remove(path);
        }
        if (listed.contradicts(read)) {
            listingDigest = ByteString.EMPTY;
        }
    }

    private void storeManifestIfComplete() {
        if (hashed.size() == files) {
            steps.add(new HashingStep.StoreManifest(root, Manifests.of(hashed), stamps));
        }
    }

    private void finish(Surveyed.Builder surveyed) {
        answered = true;
        steps.clear();
        answer.accept(surveyed.setRoot(root).setRequest(requestNumber).build());
    }
}
