package io.quorate.client;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds the job that an audit computes again, so that the audit cuts its parts in the same places and has the same result
 * digest. It goes by the register, since the sites forget a prepared layout long before most audits.
 */
final class AuditedJobs {
    private AuditedJobs() {}

    /**
     * The specification with which the same command ran before. A job whose own options chose another
     * layout was another command, and is passed over.
     *
     * @param unprepared the job that the command gives when the sites keep nothing
     */
    static Optional<Specification> findAmong(
            Collection<Proposal> bindings, JobProgram program, Specification unprepared) {
        List<SubmitJob> alike = bindings.stream()
                .map(binding -> Requests.submitOf(binding.getJob()))
                .filter(job -> JobInputs.of(job.getSpecification()).equals(JobInputs.of(unprepared))
                        && program.differencesFromBound(job.getSpecification()).isEmpty()
                        && program.canRunIn(job.getSpecification()))
                .toList();
        return alike.stream()
                .map(SubmitJob::getSpecification)
                .filter(job -> withoutSalt(job).equals(withoutSalt(unprepared)))
                .findAny()
                .or(() -> alike.stream()
                        .filter(AuditedJobs::tookKeptLayout)
                        .max(Comparator.comparingLong(SubmitJob::getSubmittedAtMillis))
                        .map(SubmitJob::getSpecification))
                .map(job -> program.with(Layouts.brief(job)));
    }

    /** Each client has a salt of its own. An auditor takes that of the audited job, since the result digest covers it. */
    private static Specification withoutSalt(Specification job) {
        return job.toBuilder().clearFolderSalt().build();
    }

    /** No option sets either field. */
    private static boolean tookKeptLayout(SubmitJob job) {
        return job.hasAssignment() || job.getSpecification().getStripeStartsCount() > 0;
    }
}
