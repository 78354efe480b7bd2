package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The datasets and jobs that a decision is about. A decision can outlive them if stores come from backups. */
public final class Premises {
    private Premises() {}

    /** Their names in the register. */
    public static List<String> of(Proposal decided) {
        String subject = Names.subjectOf(decided.getName());
        return switch (decided.getValueCase()) {
            case JOB -> {
                SubmitJob job = Requests.submitOf(decided.getJob());
                yield Stream.concat(
                                JobInputs.names(job.getSpecification()).stream().map(name -> Names.DATASET + name),
                                job.getSupersedesList().stream().map(id -> Names.JOB + id))
                        .toList();
            }
            case COMMITTED, FAILED, CANCELLED, OUTPUT_REMOVAL -> List.of(Names.JOB + subject);
            case REMOVAL -> List.of(Names.DATASET + subject);
            case EXPIRED ->
                List.of(Names.DATASET + Requests.removalOf(decided.getExpired()).getName());
            case TIMELY ->
                Requests.effectOf(decided.getTimely()).map(Premises::of).orElse(List.of());
            case CLOSE, NIGHT_REMOVAL, DATASET, KEPT, LATE, LEVEL, EPOCH, HANDOVER, PUT_OFF, VALUE_NOT_SET -> List.of();
        };
    }

    /** Whether the job names that dataset, and was planned on other files. */
    public static boolean readsOtherFiles(Proposal job, Proposal dataset) {
        var files = Requests.datasetOf(dataset.getDataset());
        return readsOtherFiles(job, files.getName(), files.getManifestDigest());
    }

    public static boolean readsOtherFiles(Proposal job, String dataset, ByteString manifestDigest) {
        return JobInputs.of(Requests.submitOf(job.getJob()).getSpecification()).stream()
                .anyMatch(input -> input.getDataset().equals(dataset)
                        && !input.getManifestDigest().equals(manifestDigest));
    }

    /** Equal for a job and its repeat. A repeat may leave the layout open, and is then planned for the sites that are up. */
    static ByteString identityOf(Proposal job) {
        return Digests.of(Requests.submitOf(job.getJob()).getSpecification().toBuilder()
                .clearSplitBytes()
                .clearSplitsPerMap()
                .clearMapBytes()
                .clearMaps()
                .clearPartitions()
                .clearStripes()
                .clearStripeStarts()
                .clearFolderSalt()
                .build());
    }

    /** Whether the decision shows that it is about another value than one of its premises has now. */
    static boolean haveChanged(
            Proposal decided, Function<String, Optional<Proposal>> register, SignatureVerifier verifier) {
        if (decided.hasJob()) {
            return of(decided).stream()
                    .flatMap(name -> register.apply(name).stream())
                    .anyMatch(premise -> premise.hasDataset() && readsOtherFiles(decided, premise));
        }
        // A store's decisions are read in any order, so the site may not know this one's level yet.
        return (decided.hasCommitted() || decided.hasFailed())
                && new Evidence(verifier.within(anyLevel -> true)).check(decided, register) instanceof Validity.Invalid;
    }
}
