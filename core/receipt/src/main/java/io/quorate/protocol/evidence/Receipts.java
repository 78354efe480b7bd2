package io.quorate.protocol.evidence;

import static com.google.common.base.Preconditions.checkArgument;
import static io.quorate.protocol.evidence.Flaw.require;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.FolderTree;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.Outlines;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FolderFile;
import io.quorate.protocol.wire.FolderProof;
import io.quorate.protocol.wire.JobOutline;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.Optional;

/** Checks a receipt against a federation's keys, offline. docs/reference/receipts.md states the same rules in prose. */
public final class Receipts {
    public static final int VERSION = 1;

    /** For the files of a job in folders, or of one of its folders. */
    public static final int VERSION_WITH_FOLDERS = 2;

    public sealed interface Finding {}

    /**
     * The job ended so. The outcome may be a failure or a cancellation; if it is a result, the caller
     * must still check every byte of output against that result's parts, or against the listing.
     *
     * @param job if the receipt is for one folder, this has only the ID and what the job's outline shows
     */
    public record Proven(SubmitJob job, Proposal outcome, Optional<Listing> listing) implements Finding {
        public Proven(SubmitJob job, Proposal outcome) {
            this(job, outcome, Optional.empty());
        }
    }

    /** All the files that each of a job's parts has in this folder and beneath it. */
    public record Listing(String folder, List<List<FolderFile>> byPart) {
        /** The same for a folder within this one. */
        public Listing within(String inner) {
            checkArgument(Folders.isWithin(inner, folder), "%s is not within %s", inner, folder);
            return new Listing(
                    inner,
                    byPart.stream()
                            .map(files -> files.stream()
                                    .filter(file -> Folders.isWithin(file.getFolder(), inner))
                                    .toList())
                            .toList());
        }
    }

    public record Rejected(String reason) implements Finding {}

    private Receipts() {}

    public static Receipt of(Decision binding, Decision outcome) {
        return Receipt.newBuilder()
                .setVersion(VERSION)
                .setBinding(binding)
                .setOutcome(outcome)
                .build();
    }

    public static Finding verify(SignatureVerifier verifier, ByteString encodedReceipt) {
        return Unpadded.parse(encodedReceipt, Receipt.getDefaultInstance())
                .map(receipt -> verify(verifier, receipt))
                .orElseGet(() -> new Rejected("it cannot be read as a receipt"));
    }

    public static Finding verify(SignatureVerifier verifier, Receipt receipt) {
        try {
            int version = receipt.getVersion();
            require(
                    version == VERSION || version == VERSION_WITH_FOLDERS,
                    "its version is %s, not %s or %s",
                    version,
                    VERSION,
                    VERSION_WITH_FOLDERS);
            boolean isWhole = receipt.getFolder().equals(Folders.TOP);
            require(
                    (isWhole ? !receipt.hasOutline() : !receipt.hasBinding())
                            && (version == VERSION_WITH_FOLDERS || (isWhole && receipt.getProofsCount() == 0)),
                    "it has fields that a receipt of its kind has not");
            Proven proven = isWhole
                    ? openWhole(verifier, receipt)
                    : openOutlined(verifier, receipt.getOutline(), receipt.getOutcome());
            return version == VERSION
                    ? proven
                    : new Proven(proven.job(), proven.outcome(), Optional.of(openListing(receipt, proven.outcome())));
        } catch (Flaw flaw) {
            return rejectedFor(flaw);
        }
    }

    /** Checks that a job with this outline has committed. That says nothing yet of its files. */
    public static Finding verify(SignatureVerifier verifier, JobOutline outline, Decision outcome) {
        try {
            return openOutlined(verifier, outline, outcome);
        } catch (Flaw flaw) {
            return rejectedFor(flaw);
        }
    }

    private static Rejected rejectedFor(Flaw flaw) {
        return new Rejected(flaw.getMessage()
                + (flaw.isOfSignature
                        ? ". Your federation's file may be older than that key: get the current one from an operator, never from whoever gave you the result. If yours is current, the receipt is damaged, forged or another federation's"
                        : ""));
    }

    private static Proven openWhole(SignatureVerifier verifier, Receipt receipt) throws Flaw {
        SubmitJob job = Evidence.openJob(
                notaryFor(receipt.getBinding(), verifier), open(verifier, receipt.getBinding(), "the job's ID"));
        Proposal outcome = open(verifier, receipt.getOutcome(), "the job's outcome");
        // The register's q signatures imply the evidence. Checking it too means that a result is
        // never believed on the word of sites that did not compute it.
        new OutcomeRules(notaryFor(receipt.getOutcome(), verifier), job).check(outcome);
        return new Proven(job, outcome);
    }

    /** It takes no binding: a correct site supports an outcome only if it has the digest of the bound specification. */
    private static Proven openOutlined(SignatureVerifier verifier, JobOutline outline, Decision decision) throws Flaw {
        Proposal outcome = open(verifier, decision, "the job's outcome");
        require(outcome.getCommitted().getResultsCount() > 0, "its outcome is not a result");
        JobResult first = outcome.getCommitted().getResults(0);
        require(
                outline.getShown().equals(Outlines.shownOf(outline.getShown()))
                        && Digests.of(outline).equals(first.getSpecificationDigest()),
                "the result is not that of the job which it outlines");
        SubmitJob job = SubmitJob.newBuilder()
                .setId(first.getJobId())
                .setSpecification(outline.getShown())
                .build();
        new OutcomeRules(notaryFor(decision, verifier), job, first.getSpecificationDigest(), true).check(outcome);
        return new Proven(job, outcome);
    }

    private static Listing openListing(Receipt receipt, Proposal outcome) throws Flaw {
        JobOutput output = new JobOutput(outcome.getCommitted());
        require(output.hasFolders(), "its version is %s, and its job has no result in folders", receipt.getVersion());
        require(Folders.isSafe(receipt.getFolder()), "its folder's name is malformed");
        require(receipt.getProofsCount() == output.parts().size(), "it must have one proof for each part");
        for (int part = 0; part < output.parts().size(); part++) {
            require(
                    FolderTree.rootOf(receipt.getProofs(part), receipt.getFolder())
                            .equals(Optional.of(output.parts().get(part).getFoldersRoot())),
                    "its list of the files of part %s is not the certified one",
                    part);
        }
        return new Listing(
                receipt.getFolder(),
                receipt.getProofsList().stream().map(FolderProof::getFilesList).toList());
    }

    private static SignatureVerifier notaryFor(Decision decision, SignatureVerifier verifier) {
        return verifier.forValue(Digests.sha256(decision.getProposal()));
    }

    private static Proposal open(SignatureVerifier verifier, Decision decision, String subject) throws Flaw {
        try {
            return Decisions.check(verifier, decision);
        } catch (Flaw flaw) {
            throw new Flaw(
                    "the register's decision on " + subject + " is not proven: " + flaw.getMessage(),
                    flaw.isOfSignature);
        }
    }
}
