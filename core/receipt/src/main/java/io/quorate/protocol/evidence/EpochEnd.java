package io.quorate.protocol.evidence;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import java.util.Optional;

/**
 * One link of the chain of epochs: all that takes whoever trusts one epoch's sites to the next's. It may come from anyone.
 *
 * @param decided the SHA-256 of every value that the epoch bound before the handover
 */
public record EpochEnd(Decision handover, ImmutableSet<ByteString> decided) {

    /** The plan, if this is the end of the verifier's epoch. */
    public Optional<EpochPlan> open(SignatureVerifier verifier) {
        return Decisions.open(verifier, handover)
                .filter(Proposal::hasHandover)
                .map(value -> value.getHandover().getClosing())
                .filter(closing ->
                        closing.getPlan().getEpoch() == verifier.federation().epoch() + 1
                                && closing.getDecidedDigest().equals(Epochs.digestOf(decided)))
                .map(closing -> closing.getPlan());
    }

    /** The next epoch, if this is the end of the verifier's. */
    public Optional<Federation> follow(SignatureVerifier verifier) {
        return open(verifier)
                .map(plan ->
                        Epochs.after(verifier.federation(), plan, decided, Digests.sha256(handover.getProposal())));
    }
}
