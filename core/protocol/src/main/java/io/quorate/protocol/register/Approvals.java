package io.quorate.protocol.register;

import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.EpochChange;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;

/** Gathers a quorum's approvals of one plan. A site approves while its operator does and its files are ready for it. */
final class Approvals {
    private final RegisterContext site;
    private final Signatures approvals;
    private Optional<EpochPlan> wanted = Optional.empty();

    Approvals(RegisterContext site) {
        this.site = site;
        approvals = new Signatures(site);
    }

    /** A plan that cannot follow the present epoch, such as the one that led to it, counts as none. */
    void setWanted(Optional<EpochPlan> plan) {
        wanted = plan.filter(it -> Epochs.objectionTo(it, site.federation()).isEmpty());
    }

    Optional<EpochPlan> wanted() {
        return wanted;
    }

    void onApproval(String peer, Signed approval, long nowMillis) {
        approvals.take(peer, approval, nowMillis);
    }

    /** Repeats this site's approval. Returns the value for the next epoch's name, once there is evidence for it. */
    Optional<Proposal> advance(long nowMillis) {
        if (wanted.isEmpty() || whyNotToApprove().isPresent()) {
            return Optional.empty();
        }
        EpochPlan plan = wanted.get();
        repeat(plan, nowMillis);
        return approvals
                .quorumFor(plan, nowMillis)
                .map(quorum -> Proposal.newBuilder()
                        .setName(Names.ofAttempt(plan.getEpoch(), 0))
                        .setEpoch(EpochChange.newBuilder().setPlan(plan).addAllApprovals(quorum))
                        .build());
    }

    /** Once a plan is bound, an approval says only that the operator still wants it. */
    void uphold(EpochPlan bound, long nowMillis) {
        if (wanted.equals(Optional.of(bound))) {
            repeat(bound, nowMillis);
        }
    }

    /** Of the quorum that approved, f+1 are correct. So liars can neither pause a change nor keep it going. */
    boolean isUpheld(EpochPlan bound, long nowMillis) {
        return approvals.signersOf(bound, nowMillis).size() >= site.federation().witnesses();
    }

    private void repeat(EpochPlan plan, long nowMillis) {
        approvals.repeat(plan, own -> RegisterMessage.newBuilder().setApproval(own), nowMillis);
    }

    private Optional<String> whyNotToApprove() {
        return site.context().level().isAtLeast(Epochs.LEVEL)
                ? site.host().whyNotToApprove()
                : Optional.of("level " + Epochs.LEVEL + " of the wire is not in force; upgrade every site first");
    }

    /** For people, once there is a plan. */
    String describe(long nowMillis) {
        return whyNotToApprove()
                .map(reason -> "it does not approve yet: " + reason)
                .orElseGet(() -> "approved by %s; it takes %d"
                        .formatted(
                                String.join(", ", approvals.signersOf(wanted.orElseThrow(), nowMillis)),
                                site.federation().quorum()));
    }
}
