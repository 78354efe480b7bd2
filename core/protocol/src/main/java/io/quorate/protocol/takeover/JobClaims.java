package io.quorate.protocol.takeover;

import com.google.common.base.Suppliers;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.recovery.WithdrawalReason;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What this site's claims on all stripes of a job have in common, at one moment. Each answer takes a look at every stripe,
 * so it is computed once for a whole heartbeat or view, and only if a claim needs it.
 */
public final class JobClaims {
    final Supplier<Optional<WithdrawalReason>> reasonToStepAside;
    final Supplier<Boolean> awaitsEngine;
    final Supplier<Boolean> hasStuckTask;
    final Supplier<Boolean> isBlocked;
    final Supplier<Boolean> hasRunOwnStripes;

    public JobClaims(List<ProgressReporter> stripes) {
        reasonToStepAside = Suppliers.memoize(() -> stripes.stream()
                .flatMap(each -> each.retries().reasonToStepAside().stream())
                .findFirst());
        awaitsEngine = inAny(stripes, RetryPlanner::awaitsEngine);
        hasStuckTask = inAny(stripes, RetryPlanner::hasStuckTask);
        isBlocked = inAny(stripes, RetryPlanner::isBlocked);
        hasRunOwnStripes = Suppliers.memoize(
                () -> stripes.stream().filter(ProgressReporter::isOwnStripe).allMatch(ProgressReporter::hasRunStripe));
    }

    private static Supplier<Boolean> inAny(List<ProgressReporter> stripes, Predicate<RetryPlanner> holds) {
        return Suppliers.memoize(() -> stripes.stream().anyMatch(each -> holds.test(each.retries())));
    }
}
