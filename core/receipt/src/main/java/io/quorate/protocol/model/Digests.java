package io.quorate.protocol.model;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.JobOutline;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;

/** The digests that sites and clients must compute alike. None depends on protobuf's encoding. */
public final class Digests {
    public static final int BYTES = 32;

    private Digests() {}

    /** Each once, in the order of their bytes. */
    public static ImmutableSet<ByteString> sorted(Collection<ByteString> digests) {
        return digests.stream()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .collect(ImmutableSet.toImmutableSet());
    }

    public static ByteString sha256(ByteString bytes) {
        return ByteString.copyFrom(Hasher.newSha256().digest(bytes.toByteArray()));
    }

    public static ByteString of(Specification specification) {
        return Folders.areUsedBy(specification) ? of(Outlines.of(specification)) : withoutSalt(specification);
    }

    /** The same as that of the specification which it outlines. */
    public static ByteString of(JobOutline outline) {
        return new Hasher("quorate outline")
                .add(withoutSalt(outline.getShown()))
                .add(outline.getHidden())
                .finish();
    }

    /** For a job in folders: a digest against which no guess can be tested without the salt. For any other, the digest itself. */
    public static ByteString salted(Specification job, ByteString digest) {
        return Folders.areUsedBy(job)
                ? new Hasher("quorate salted")
                        .add(job.getFolderSalt())
                        .add(digest)
                        .finish()
                : digest;
    }

    static ByteString withoutSalt(Specification specification) {
        Hasher hasher = new Hasher("quorate specification")
                .add(specification.getDataset())
                .add(specification.getManifestDigest())
                .add(specification.getCodeDigest())
                .add(specification.getClassName())
                .add(specification.getParametersCount());
        specification
                .getParametersList()
                .forEach(each -> hasher.add(each.getName()).add(each.getValue()));
        hasher.add(specification.getFilesCount());
        specification.getFilesList().forEach(each -> hasher.add(each.getName()).add(each.getDigest()));
        hasher.add(specification.getSplitBytes()).add(specification.getMaps()).add(specification.getPartitionsCount());
        specification.getPartitionsList().forEach(hasher::add);
        // Left out when they are unused, so that receipts from before there were stripes still verify.
        if (specification.getStripes() != 0 || specification.getSplitsPerMap() != 0) {
            hasher.add(specification.getStripes()).add(specification.getSplitsPerMap());
        }
        if (specification.getStripeStartsCount() != 0) {
            hasher.add(specification.getStripeStartsCount());
            specification.getStripeStartsList().forEach(hasher::add);
        }
        if (specification.getMoreInputsCount() == 0 && specification.getMapBytes() == 0) {
            return hasher.finish();
        }
        Hasher joined = new Hasher("quorate specification inputs")
                .add(hasher.finish())
                .add(specification.getMapBytes())
                .add(specification.getMoreInputsCount());
        specification
                .getMoreInputsList()
                .forEach(each -> joined.add(each.getDataset())
                        .add(each.getManifestDigest())
                        .add(each.getFirstFile()));
        return joined.finish();
    }

    /** What result statements sign. */
    public static ByteString of(JobResult result) {
        Hasher hasher = new Hasher("quorate job result")
                .add(result.getJobId())
                .add(result.getSpecificationDigest())
                .add(result.getRoundDigestsCount());
        result.getRoundDigestsList().forEach(hasher::add);
        hasher.add(ofParts(result.getPartsList())).add(result.getIntermediateBytes());
        return (result.getStripe() == 0 ? hasher : hasher.add(result.getStripe())).finish();
    }

    /** The result digest that users see. Two jobs with the same output have the same one. */
    public static ByteString ofParts(List<Part> parts) {
        Hasher hasher = new Hasher("quorate parts").add(parts.size());
        parts.forEach(part -> hasher.add(part.getSha256()).add(part.getLengthBytes()));
        if (parts.stream().anyMatch(part -> !part.getFoldersRoot().isEmpty())) {
            parts.forEach(part -> hasher.add(part.getFoldersRoot()));
        }
        return hasher.finish();
    }

    /** Ties a vote to one job, so that it cannot be replayed into another. */
    public static ByteString jobKey(String jobId, ByteString specificationDigest) {
        return new Hasher("quorate job").add(jobId).add(specificationDigest).finish();
    }

    /** A vote. Making or checking one takes the result, so it cannot be copied. A guess can be checked: see {@link #password}. */
    public static ByteString seal(String site, ByteString jobKey, int task, TaskResult result) {
        Hasher hasher = new Hasher("quorate seal")
                .add(site)
                .add(jobKey)
                .add(task)
                .add(result.getDigest())
                .add(result.getOutputBytes())
                .add(result.getPartSha256())
                .add(result.getFailureValue());
        if (!result.getFoldersRoot().isEmpty()) {
            hasher.add(result.getFoldersRoot());
        }
        return (result.hasCountersChecksum() ? hasher.add(result.getCountersChecksum()) : hasher).finish();
    }

    /** What sites compare by a {@link KeyExchange} before they vote. It is never sent, and is no site's seal. */
    public static ByteString password(ByteString jobKey, int task, TaskResult result) {
        return seal("", jobKey, task, result);
    }

    /** A site's secret in the key exchanges on one result. */
    public static ByteString secret(ByteString seed, ByteString password) {
        return new Hasher("quorate secret").add(seed).add(password).finish();
    }

    /** Shows that the sender has the key. It names both sites, so it cannot be sent back or passed on. A forger has one try. */
    public static long confirmation(
            ByteString key, String sender, ByteString sendersShare, String receiver, ByteString receiversShare) {
        return new Hasher("quorate confirmation")
                .add(key)
                .add(sender)
                .add(sendersShare)
                .add(receiver)
                .add(receiversShare)
                .finish()
                .asReadOnlyByteBuffer()
                .getLong();
    }

    /** A vote that no result opens. With it a site admits that the result that it pledged has lost. */
    public static ByteString concession(String site, ByteString jobKey, int task) {
        return new Hasher("quorate concession").add(site).add(jobKey).add(task).finish();
    }

    /** Of a job's totals, in order of name. Empty if it has none. */
    public static ByteString ofCounters(List<Counter> totals) {
        if (totals.isEmpty()) {
            return ByteString.EMPTY;
        }
        Hasher hasher = new Hasher("quorate counters").add(totals.size());
        totals.forEach(total -> hasher.add(total.getName()).add(total.getValue()));
        return hasher.finish();
    }

    /** One digest for a whole round: the plain SHA-256 of its tasks' digests, joined in task order. */
    public static ByteString lineage(Iterable<ByteString> taskDigests) {
        var sha256 = Hasher.newSha256();
        taskDigests.forEach(digest -> sha256.update(digest.toByteArray()));
        return ByteString.copyFrom(sha256.digest());
    }

    public static String hex(ByteString digest) {
        return HexFormat.of().formatHex(digest.toByteArray());
    }
}
