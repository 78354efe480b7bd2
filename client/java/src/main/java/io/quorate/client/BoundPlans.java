package io.quorate.client;

import com.google.common.collect.Maps;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.Epochs;
import io.quorate.transport.wire.BoundPlan;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.Nothing;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Supplier;

/**
 * What the sites say of a change of the sites, once files have their 2f+1 signatures. A file counts as acknowledged only if n-f
 * sites know of no plan under which its signers are too few. One of them must confirm any other plan, and counts the file first.
 */
record BoundPlans(Sites sites, Replies<BoundPlan> replies) {
    /**
     * Asks until each file would outlast a change. That may take further signatures, or a plan that is called off.
     *
     * @param signers of each file that had its 2f+1 before this call, as they are now
     * @throws QuorateException if the sites change meanwhile
     */
    static BoundPlans await(Sites sites, Supplier<Collection<Set<String>>> signers, Deadline deadline) {
        try (QuorumCall<BoundPlan> call = sites.poll(BoundPlans::askOf)) {
            Deadline last = Patience.after(sites.patience().decision()).minimum(deadline);
            return new BoundPlans(
                    sites,
                    call.await(
                            so -> signers.get().stream().distinct().allMatch(new BoundPlans(sites, so)::spare),
                            last.isExpired() ? Patience.after(sites.patience().poll()) : last));
        }
    }

    /** Empty if a file with these signers counts as acknowledged. */
    Optional<QuorateException> objectionTo(String path, Set<String> signers) {
        if (spare(signers)) {
            return Optional.empty();
        }
        SortedMap<String, String> reasons = replies.missing();
        objectors(signers)
                .forEach((site, bound) -> reasons.put(
                        site,
                        "is about to %s, and the signatures of %s are too few for that"
                                .formatted(
                                        Epochs.describe(bound.getPlan(), sites.federation()),
                                        String.join(", ", signers))));
        return Optional.of(replies.unproven(path, sites.allButFaulty(), sites.federation(), reasons));
    }

    private boolean spare(Set<String> signers) {
        return replies.answers().size() - objectors(signers).size() >= sites.allButFaulty();
    }

    private Map<String, BoundPlan> objectors(Set<String> signers) {
        return Maps.filterValues(
                replies.answers(),
                bound -> bound.hasPlan() && !Epochs.areEnoughAfter(bound.getPlan(), sites.federation(), signers));
    }

    private static BoundPlan askOf(SiteConnection site) {
        try {
            return EpochServiceGrpc.newBlockingStub(site.channel())
                    .withDeadline(Patience.after(site.patience().answer()))
                    .showPlan(Nothing.getDefaultInstance());
        } catch (StatusRuntimeException failure) {
            if (failure.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
                throw failure;
            }
            // A release before level 10 of the wire confirms no plan.
            return BoundPlan.getDefaultInstance();
        }
    }
}
