package io.quorate.protocol.register;

import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.wire.EpochChange;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;

/**
 * Gathers a quorum's word on a plan. A site approves while its operator does and its files are ready for it: once to announce
 * the plan, and once more to confirm it. While its operator does not want the bound plan, it asks that it be called off.
 */
final class Approvals {
    private final RegisterContext site;
    private final Freeze freeze;
    private final Signatures approvals;
    private Optional<EpochPlan> wanted = Optional.empty();
    private boolean hasHeardOperator;

    Approvals(RegisterContext site) {
        this.site = site;
        freeze = site.freeze();
        approvals = new Signatures(site);
    }

    /** A plan that cannot follow the present epoch, such as the one that led to it, counts as none. */
    void setWanted(Optional<EpochPlan> plan) {
        wanted = plan.filter(it -> Epochs.objectionTo(it, site.federation()).isEmpty());
        hasHeardOperator = true;
    }

    Optional<EpochPlan> wanted() {
        return wanted;
    }

    void onApproval(String peer, Signed approval, long nowMillis) {
        approvals.take(peer, approval, nowMillis);
    }

    /** The approval of a plan that this site signs once its files are ready. */
    Optional<PlanApproval> pending() {
        return wanted.filter(plan -> !freeze.isConfirmed() && !opposesBoundPlan())
                .map(plan -> callOff().toBuilder().setPlan(plan).build());
    }

    /** Repeats this site's word. Returns a value for the attempt's name, once there is evidence for it. */
    Optional<Proposal> advance(long nowMillis) {
        Optional<PlanApproval> own = opposesBoundPlan()
                ? Optional.of(callOff())
                : pending().filter(approval -> whyNotToApprove(approval).isEmpty());
        if (own.isEmpty()) {
            return Optional.empty();
        }
        approvals.repeat(own.get(), signed -> RegisterMessage.newBuilder().setApproval(signed), nowMillis);
        return approvals.quorumFor(own.get(), nowMillis).map(quorum -> {
            EpochChange.Builder change = EpochChange.newBuilder().addAllApprovals(quorum);
            if (own.get().hasPlan()) {
                change.setPlan(own.get().getPlan());
            }
            return Proposal.newBuilder()
                    .setName(own.get().getName())
                    .setEpoch(change)
                    .build();
        });
    }

    private boolean opposesBoundPlan() {
        return hasHeardOperator && freeze.plan().isPresent() && !wanted.equals(freeze.plan());
    }

    private PlanApproval callOff() {
        return PlanApproval.newBuilder().setName(freeze.nameOfAttempt()).build();
    }

    private Optional<String> whyNotToApprove(PlanApproval approval) {
        return site.context().level().isAtLeast(Epochs.LEVEL)
                ? site.host().whyNotToApprove(approval)
                : Optional.of("level " + Epochs.LEVEL + " of the wire is not in force; upgrade every site first");
    }

    /** For people. Empty if the site has nothing to say on a plan. */
    Optional<String> describe(long nowMillis) {
        if (opposesBoundPlan()) {
            return Optional.of(describe("to be called off", callOff(), nowMillis));
        }
        boolean isAnnounced = freeze.plan().isPresent();
        return pending()
                .map(approval -> whyNotToApprove(approval)
                        .map(reason -> "it does not " + (isAnnounced ? "confirm" : "approve") + " yet: " + reason)
                        .orElseGet(() -> describe(isAnnounced ? "confirmed" : "approved", approval, nowMillis)));
    }

    private String describe(String verb, PlanApproval word, long nowMillis) {
        return "%s by %s; it takes %d"
                .formatted(
                        verb,
                        String.join(", ", approvals.signersOf(word, nowMillis)),
                        site.federation().quorum());
    }
}
