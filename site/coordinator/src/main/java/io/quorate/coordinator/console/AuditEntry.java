package io.quorate.coordinator.console;

import java.time.Instant;
import java.util.Optional;

/**
 * A client's request that took effect. The register holds it with the client's signature, at every site, but for
 * a machine's release, which only that machine's site records.
 *
 * @param action the kind of request, such as submit_job or remove_dataset
 * @param kind of the subject: job, dataset or machine
 */
record AuditEntry(Optional<Instant> at, String client, String action, String kind, String subject) {
    static Optional<AuditEntry> of(Bound bound) {
        return bound.order().map(order -> {
            String action = Texts.label(order.request().getKindCase());
            return new AuditEntry(
                    bound.at(),
                    order.client(),
                    action,
                    action.contains("dataset") ? "dataset" : "job",
                    bound.subject());
        });
    }
}
