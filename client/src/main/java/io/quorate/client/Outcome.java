package io.quorate.client;

import com.google.protobuf.Message;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Notary;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SubmitJob;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** How a job ended, according to a receipt that was verified. */
public final class Outcome {
    private final Receipts.Proven proven;
    private final JobOutput output;

    Outcome(Receipts.Proven proven) {
        this.proven = proven;
        this.output = new JobOutput(proven.outcome().getCommitted());
    }

    /** Rejection takes more than f faulty sites, since q of them signed both decisions. */
    static Outcome of(Notary notary, Register.Proof binding, Register.Proof outcome) {
        Receipts.Finding finding = Receipts.verify(notary, Receipts.of(binding.decision(), outcome.decision()));
        if (finding instanceof Receipts.Rejected rejected) {
            throw new QuorateException(
                    QuorateException.Kind.UNVERIFIED,
                    "the sites decided " + outcome.value().getName() + " without evidence: " + rejected.reason()
                            + ". More than f of them are faulty; do not use this federation's results");
        }
        return new Outcome((Receipts.Proven) finding);
    }

    /** The request that the job's ID is bound to. */
    public SubmitJob job() {
        return proven.job();
    }

    public JobState state() {
        return stateOf(proven.outcome());
    }

    /** Empty unless the job is committed. */
    public List<Part> parts() {
        return output.parts();
    }

    /** In hex. Two jobs with the same output have the same one. */
    public Optional<String> resultDigest() {
        return state() == JobState.COMMITTED ? Optional.of(Digests.hex(output.digest())) : Optional.empty();
    }

    /** The sites whose statements certify the result. */
    public List<String> witnesses() {
        return output.witnesses();
    }

    public Optional<Failure> failure() {
        if (state() != JobState.FAILED) {
            return Optional.empty();
        }
        return Optional.of(Failure.of(
                new TaskLayout(job().getSpecification()),
                open(proven.outcome().getFailed().getStatementsList(), FailureStatement.getDefaultInstance())));
    }

    /** Empty if the job is committed. */
    public Optional<String> reason() {
        return state() == JobState.CANCELLED
                ? Optional.of("cancelled by " + proven.outcome().getCancelled().getSigner())
                : failure().map(Failure::summary);
    }

    /** The totals, if they are the ones that the job's witnesses signed for. */
    Optional<SortedMap<String, Long>> openCounters(List<Counter> claimed) {
        List<Signed> statements = proven.outcome().getCommitted().getStatementsList();
        if (statements.isEmpty()
                || !parse(statements.get(0), ResultStatement.getDefaultInstance())
                        .getCountersDigest()
                        .equals(Digests.ofCounters(claimed))) {
            return Optional.empty();
        }
        SortedMap<String, Long> totals = new TreeMap<>();
        claimed.forEach(total -> totals.put(total.getName(), total.getValue()));
        return Optional.of(totals);
    }

    long intermediateBytes() {
        return output.intermediateBytes();
    }

    /** The parts that each site had stored when the job committed. */
    SortedMap<String, BitSet> storedParts() {
        return output.holders();
    }

    static JobState stateOf(Proposal outcome) {
        return outcome.hasCommitted() ? JobState.COMMITTED : outcome.hasFailed() ? JobState.FAILED : JobState.CANCELLED;
    }

    /** The receipt's check covered the signatures, which may be those of retired keys. */
    private static <T extends Message> T parse(Signed statement, T prototype) {
        return Unpadded.parse(statement.getPayload(), prototype).orElseThrow();
    }

    private static <T extends Message> SortedMap<String, T> open(List<Signed> statements, T prototype) {
        SortedMap<String, T> opened = new TreeMap<>();
        statements.forEach(each -> opened.put(each.getSigner(), parse(each, prototype)));
        return opened;
    }
}
