package io.quorate.protocol.register;

import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import java.util.Optional;

/**
 * Where a site stands on the next epoch.
 *
 * @param bound the plan that is announced or confirmed
 * @param isKnown false while the site may have forgotten a later plan than that
 * @param pending the approval that it signs once its files are ready
 */
public record PlanStanding(Optional<EpochPlan> bound, boolean isKnown, Optional<PlanApproval> pending) {}
