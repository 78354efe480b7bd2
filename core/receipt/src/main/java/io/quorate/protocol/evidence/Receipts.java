package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.require;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Notary;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.SubmitJob;

/** Checks a receipt against a federation's keys, offline. docs/reference/receipts.md states the same rules in prose. */
public final class Receipts {
    public static final int VERSION = 1;

    public sealed interface Finding {}

    /**
     * The job ended so. The outcome may be a failure or a cancellation; if it is a result, the caller
     * must still check every byte of output against that result's parts.
     */
    public record Proven(SubmitJob job, Proposal outcome) implements Finding {}

    public record Rejected(String reason) implements Finding {}

    private Receipts() {}

    public static Receipt of(Decision binding, Decision outcome) {
        return Receipt.newBuilder()
                .setVersion(VERSION)
                .setBinding(binding)
                .setOutcome(outcome)
                .build();
    }

    public static Finding verify(Notary notary, ByteString encodedReceipt) {
        return Unpadded.parse(encodedReceipt, Receipt.getDefaultInstance())
                .map(receipt -> verify(notary, receipt))
                .orElseGet(() -> new Rejected("it cannot be read as a receipt"));
    }

    public static Finding verify(Notary notary, Receipt receipt) {
        try {
            require(receipt.getVersion() == VERSION, "its version is %s, not %s", receipt.getVersion(), VERSION);
            SubmitJob job = Evidence.openJob(notary, open(notary, receipt.getBinding(), "the job's ID"));
            Proposal outcome = open(notary, receipt.getOutcome(), "the job's outcome");
            // The register's q signatures imply the evidence. Checking it too means that a result is
            // never believed on the word of sites that did not compute it.
            new OutcomeRules(notary.forValue(Digests.sha256(receipt.getOutcome().getProposal())), job).check(outcome);
            return new Proven(job, outcome);
        } catch (Flaw flaw) {
            return new Rejected(flaw.getMessage());
        }
    }

    private static Proposal open(Notary notary, Decision decision, String subject) throws Flaw {
        try {
            return Decisions.check(notary, decision);
        } catch (Flaw flaw) {
            throw new Flaw("the register's decision on " + subject + " is not proven: " + flaw.getMessage());
        }
    }
}
