package io.quorate.client;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the job that an audit computes again, so that the audit cuts its parts in the same places and has the same result
 * digest. It goes by the register, since the sites forget a prepared layout long before most audits.
 */
final class AuditedJobs {
    private AuditedJobs() {}

    /**
     * The jobs that the same command ran before and that have a result or may get one, the likeliest first: the auditor's own,
     * no audit itself, committed, and the earliest. A job whose own options chose another layout was another command.
     *
     * @param outcomes by their names in the register
     * @param unprepared the job that the command gives when the sites keep nothing
     */
    static List<SubmitJob> findAmong(
            Collection<Proposal> bindings,
            Map<String, Proposal> outcomes,
            String auditor,
            JobProgram program,
            Specification unprepared) {
        return bindings.stream()
                .map(binding -> Earlier.of(binding.getJob(), outcomes))
                .filter(earlier -> earlier.outcome().map(Proposal::hasCommitted).orElse(true))
                .filter(earlier -> isSameCommand(earlier.job(), program, unprepared))
                .sorted(Comparator.comparing(
                                (Earlier earlier) -> !earlier.client().equals(auditor))
                        .thenComparing(earlier -> earlier.job().getNoReuse())
                        .thenComparing(earlier -> earlier.outcome().isEmpty())
                        .thenComparingLong(earlier -> earlier.job().getSubmittedAtMillis()))
                .map(Earlier::job)
                .toList();
    }

    private record Earlier(SubmitJob job, String client, Optional<Proposal> outcome) {
        static Earlier of(JobBinding binding, Map<String, Proposal> outcomes) {
            SubmitJob job = Requests.submitOf(binding);
            return new Earlier(
                    job,
                    binding.getRequest().getSigner(),
                    Optional.ofNullable(outcomes.get(Names.OUTCOME + job.getId())));
        }
    }

    private static boolean isSameCommand(SubmitJob job, JobProgram program, Specification unprepared) {
        Specification bound = job.getSpecification();
        return JobInputs.of(bound).equals(JobInputs.of(unprepared))
                && program.differencesFromBound(bound).isEmpty()
                && program.canRunIn(bound)
                && (tookKeptLayout(job) || withoutSalt(bound).equals(withoutSalt(unprepared)));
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
