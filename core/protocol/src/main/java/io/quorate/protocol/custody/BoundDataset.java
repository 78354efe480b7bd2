package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.wire.Ancestor;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.DatasetBinding;
import io.quorate.protocol.wire.InputChunk;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** A bound dataset, and which sites hold it. */
final class BoundDataset {
    private final BindDataset binding;
    private final SortedSet<String> holders = new TreeSet<>();
    private final SortedSet<String> openJobs = new TreeSet<>();
    private final Set<String> withGaps = new HashSet<>();
    private final Set<String> signers;
    private final Runnable onChange;
    private final String self;
    private final Set<String> unconfirmedOutputs = new HashSet<>();
    private boolean removed;

    /** @param onChange run when a site gains or loses the dataset, and when it is removed */
    BoundDataset(String self, List<String> sites, DatasetBinding binding, Runnable onChange) {
        this.self = self;
        this.onChange = onChange;
        this.binding = Requests.datasetOf(binding);
        binding.getStatementsList().forEach(statement -> holders.add(statement.getSigner()));
        // The binding may be of an earlier epoch.
        holders.retainAll(sites);
        signers = Set.copyOf(holders);
    }

    BindDataset binding() {
        return binding;
    }

    String name() {
        return binding.getName();
    }

    String root() {
        return binding.getRoot();
    }

    boolean hasFilesUnder(String root) {
        return Requests.rootsOf(binding).contains(root);
    }

    ByteString manifestDigest() {
        return binding.getManifestDigest();
    }

    long totalBytes() {
        return binding.getTotalBytes();
    }

    /** About the heap that the roots of its base and its ancestors take. */
    long ancestryBytes() {
        return Stream.concat(
                        binding.getBaseRootsList().stream(),
                        binding.getAncestorsList().stream().map(Ancestor::getRoot))
                .mapToLong(root -> 128 + 2L * root.length())
                .sum();
    }

    boolean isUploaded() {
        return root().equals(RequestRules.uploadRoot(manifestDigest()));
    }

    /** The digests of the manifests under whose upload roots the files lie that it has inherited. */
    Stream<ByteString> baseUploads() {
        return binding.getBaseRootsList().stream()
                .filter(RequestRules::isUploadRoot)
                .map(root -> root.substring(root.indexOf('/') + 1))
                .filter(digest -> digest.matches("[0-9a-f]{64}"))
                .map(ByteString::fromHex);
    }

    InputChunk chunk(int file, long chunk) {
        return InputChunk.newBuilder()
                .setRoot(root())
                .setManifestDigest(manifestDigest())
                .setFile(file)
                .setChunk(chunk)
                .build();
    }

    SortedSet<String> holders() {
        return Collections.unmodifiableSortedSet(holders);
    }

    boolean isSignedBy(String site) {
        return signers.contains(site);
    }

    boolean isHeldBy(String site) {
        return holders.contains(site);
    }

    /** A copy with a gap can serve a job only while others are whole, so it is no copy to rely on. */
    boolean isWholeAt(String site) {
        return isHeldBy(site) && !withGaps.contains(site);
    }

    /** Returns whether this is news. */
    boolean setGap(String site, boolean hasGap) {
        return hasGap ? withGaps.add(site) : withGaps.remove(site);
    }

    /** Returns whether this is news. */
    boolean setHeld(String site, boolean held) {
        boolean changed = held ? holders.add(site) : holders.remove(site);
        if (changed) {
            onChange.run();
        }
        return changed;
    }

    Collection<String> openJobs() {
        return Collections.unmodifiableCollection(openJobs);
    }

    void opened(String jobId) {
        openJobs.add(jobId);
    }

    void ended(String jobId) {
        openJobs.remove(jobId);
    }

    boolean isRemoved() {
        return removed;
    }

    void remove() {
        removed = true;
        onChange.run();
    }

    /** For one that is read again after its purge, which is no news to anyone. */
    void wasPurged() {
        removed = true;
        holders.remove(self);
    }

    /** Whether it is removed, and this site still has its files. */
    boolean awaitsDeletion() {
        return removed && isHeldBy(self);
    }

    /** @param isUnconfirmed the committed job's output has not been seen to have f+1 copies */
    void keepFor(String jobId, boolean isUnconfirmed) {
        if (isUnconfirmed && awaitsDeletion()) {
            unconfirmedOutputs.add(jobId);
        } else {
            unconfirmedOutputs.remove(jobId);
        }
    }

    /** Whether its files may be all that is left to make some output from. */
    boolean backsUnconfirmedOutput() {
        return !unconfirmedOutputs.isEmpty();
    }

    /** Files stay while a job needs them. */
    boolean isNeeded() {
        return !removed || !openJobs.isEmpty();
    }
}
