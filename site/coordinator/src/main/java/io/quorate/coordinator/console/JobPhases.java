package io.quorate.coordinator.console;

import io.quorate.coordinator.phases.MeasuredPhase;
import io.quorate.coordinator.phases.PhaseLog;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.wire.JobBinding;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Tells a job's phases at this site apart by its binding, which says when it began and which stripes are the site's own. */
public record JobPhases(PhaseLog log, Chronicle chronicle, Federation federation, String site) {
    /** It reads the journal, and so is not for the core thread. */
    public List<MeasuredPhase> of(String id) {
        Optional<Instant> bound = chronicle.dateOf(Names.JOB + id);
        Optional<JobBinding> binding = chronicle.bindingOf(id);
        if (bound.isEmpty() || binding.isEmpty()) {
            return List.of();
        }
        StripeOrders orders = Requests.ordersOf(binding.get(), federation);
        int rounds = Requests.submitOf(binding.get()).getSpecification().getPartitionsCount();
        return log.ofJob(
                id, bound.get(), rounds, stripe -> orders.active(stripe).contains(site));
    }
}
