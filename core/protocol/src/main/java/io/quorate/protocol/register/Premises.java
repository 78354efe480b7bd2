package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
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

    /** Equal for a job and its very repeat. */
    static ByteString identityOf(Proposal job) {
        return Repeats.identityOf(specificationOf(job));
    }

    static boolean isRepeat(Proposal first, Proposal repeat) {
        String client = first.getJob().getRequest().getSigner();
        return Repeats.isRepeat(
                specificationOf(first),
                specificationOf(repeat),
                client.equals(repeat.getJob().getRequest().getSigner()));
    }

    /**
     * Whether the decision names another value than one of its premises has. It checks no signature, so it can be asked of
     * every decision that is learned. In a register that no rebuild has cut short it is never true.
     */
    public static boolean namesAnotherValue(Proposal decided, Function<String, Optional<Proposal>> register) {
        return switch (decided.getValueCase()) {
            case JOB ->
                of(decided).stream()
                        .filter(name -> name.startsWith(Names.DATASET))
                        .flatMap(name -> register.apply(name).stream())
                        .anyMatch(dataset -> readsOtherFiles(decided, dataset));
            case COMMITTED, FAILED, CANCELLED ->
                register.apply(Names.JOB + Names.subjectOf(decided.getName()))
                        .map(job -> Digests.of(specificationOf(job)))
                        .filter(bound -> specificationDigestsIn(decided).anyMatch(named -> !named.equals(bound)))
                        .isPresent();
            case REMOVAL, OUTPUT_REMOVAL, EXPIRED, TIMELY ->
                Requests.namesAnotherBinding(
                        Requests.read(Authority.requestIn(decided).orElseThrow()), register);
            default -> false;
        };
    }

    private static Stream<ByteString> specificationDigestsIn(Proposal outcome) {
        if (outcome.hasCancelled()) {
            return Stream.of(
                    Requests.read(outcome.getCancelled()).getCancelJob().getSpecificationDigest());
        }
        return Stream.concat(
                outcome.getCommitted().getResultsList().stream().map(JobResult::getSpecificationDigest),
                outcome.getFailed().getStatementsList().stream()
                        .flatMap(signed ->
                                Unpadded.parse(signed.getPayload(), FailureStatement.getDefaultInstance()).stream())
                        .map(FailureStatement::getSpecificationDigest));
    }

    private static Specification specificationOf(Proposal job) {
        return Requests.submitOf(job.getJob()).getSpecification();
    }

    /** Whether the decision shows that it is about another value than one of its premises has now. */
    static boolean haveChanged(
            Proposal decided, Function<String, Optional<Proposal>> register, SignatureVerifier verifier) {
        if (namesAnotherValue(decided, register)) {
            return true;
        }
        // A store's decisions are read in any order, so the site may not know this one's level yet.
        return (decided.hasCommitted() || decided.hasFailed())
                && new Evidence(verifier.within(anyLevel -> true)).check(decided, register) instanceof Validity.Invalid;
    }
}
