package io.quorate.coordinator.console;

import java.time.Instant;
import java.util.Optional;

/**
 * A client's request. The register holds one that took effect with the client's signature, at every site. A machine's
 * release, a download and a refusal are recorded only by the site that was asked.
 *
 * @param action the kind of request, such as submit_job or remove_dataset
 * @param kind of the subject: job, dataset, night, machine, blob, name or call
 * @param folder the one folder of a result that was asked for
 */
record AuditEntry(
        Optional<Instant> at, String client, String action, String kind, String subject, Optional<String> folder) {
    AuditEntry(Optional<Instant> at, String client, String action, String kind, String subject) {
        this(at, client, action, kind, subject, Optional.empty());
    }

    static Optional<AuditEntry> of(Bound bound) {
        return bound.order().map(order -> {
            String action = ConsoleTexts.label(order.request().getKindCase());
            return new AuditEntry(
                    bound.at(),
                    order.client(),
                    action,
                    order.request().hasRemoveNight()
                            ? "night"
                            : order.request().hasCloseNight() ? "name" : action.contains("dataset") ? "dataset" : "job",
                    bound.subject());
        });
    }
}
