package io.quorate.protocol.site;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.SubmitJob;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a dataset from expiring once a job is bound on it that the pruning client has not seen, and a job from being bound on a
 * dataset that has expired.
 *
 * <p>The register decides each name by itself. So this site never supports both an expiry and such a job, and since any two
 * quorums share a correct site, at most one of them is decided. A job that comes second waits for the decision on the expiry.
 * An expiry that comes second is answered with the value "kept", which every site supports, so that decision always comes.
 */
final class ExpiryGuard {
    private final Register register;
    private final Evidence evidence;
    private final DueOffers dueOffers;
    /** For each dataset, the checksum of the jobs that are bound on it. */
    private final Map<String, ByteString> readers = new HashMap<>();
    /** The datasets of the jobs that this site has supported, by their names in the register, until they are among the readers. */
    private final SetMultimap<String, List<String>> supportedJobs = HashMultimap.create();
    /** The undecided expiries that this site has supported, by their names. */
    private final Map<String, Proposal> supportedExpiries = new HashMap<>();

    private final Set<String> expiredDatasets = new HashSet<>();
    private boolean knowsAllReaders;

    ExpiryGuard(Register register, Evidence evidence, DueOffers dueOffers) {
        this.dueOffers = dueOffers;
        this.register = register;
        this.evidence = evidence;
        register.undecidedValues().forEach(this::noteSupport);
        register.decidedNames(Names.EXPIRY)
                .forEach(name -> decided(register.value(name).orElseThrow()));
    }

    /** Once for each job that is bound, in this life or an earlier one. */
    void bound(SubmitJob job) {
        Expiries.addReader(job, readers);
        supportedJobs.removeAll(Names.JOB + job.getId());
    }

    /** The site has caught up, and {@link #bound} has been given every job so far. */
    void start() {
        knowsAllReaders = true;
    }

    /** For each new decision, as soon as the register has it. */
    void decided(Proposal value) {
        supportedExpiries.remove(value.getName());
        if (value.hasExpired()) {
            expiredDatasets.add(datasetOf(value));
            // The sites finish the removal themselves, since the client may be gone.
            String removal = Names.REMOVAL + datasetOf(value);
            if (!register.isDecided(removal)) {
                dueOffers.add(Proposal.newBuilder()
                        .setName(removal)
                        .setRemoval(value.getExpired())
                        .build());
            }
            register.judgeAgain();
        }
    }

    boolean hasExpired(String dataset) {
        return expiredDatasets.contains(dataset);
    }

    /** Whether the value is a job that can never be bound, since one of its datasets has expired. */
    boolean rulesOut(Proposal value) {
        return value.hasJob() && inputsOf(value).stream().anyMatch(this::hasExpired);
    }

    /** Takes a value that is valid otherwise. If the verdict is {@code Valid}, the site counts as its supporter from now on. */
    Validity support(Proposal value) {
        Validity verdict = switch (value.getValueCase()) {
            case JOB -> judgeJob(value);
            case EXPIRED -> judgeExpiry(value);
            default -> new Validity.Valid();
        };
        if (verdict instanceof Validity.Valid) {
            noteSupport(value);
        }
        return verdict;
    }

    private Validity judgeJob(Proposal job) {
        if (rulesOut(job)) {
            return new Validity.Invalid("a dataset of the job was removed; put it again under a new name");
        }
        return supportedExpiries.values().stream()
                .filter(expiry -> inputsOf(job).contains(datasetOf(expiry)))
                // The request of a client that was revoked is never decided, and must not hold up jobs for ever.
                .filter(expiry -> evidence.check(expiry, register::value) instanceof Validity.Valid)
                .findAny()
                .<Validity>map(expiry ->
                        new Validity.Waiting("the sites are deciding whether to prune dataset " + datasetOf(expiry)))
                .orElseGet(Validity.Valid::new);
    }

    private Validity judgeExpiry(Proposal expiry) {
        RemoveDataset request = Requests.removalOf(expiry.getExpired());
        if (!knowsAllReaders
                || mayGetAReader(request.getName())
                || !readers.getOrDefault(request.getName(), Expiries.NO_READERS)
                        .equals(request.getCondition().getReadersChecksum())) {
            dueOffers.add(expiry.toBuilder().setKept(expiry.getExpired()).build());
            return new Validity.Invalid(
                    "the jobs on dataset " + request.getName() + " are not those that the client saw");
        }
        return new Validity.Valid();
    }

    private boolean mayGetAReader(String dataset) {
        return supportedJobs.values().stream()
                .anyMatch(inputs -> inputs.contains(dataset) && inputs.stream().noneMatch(this::hasExpired));
    }

    private void noteSupport(Proposal value) {
        if (register.isDecided(value.getName())) {
            return;
        }
        if (value.hasJob()) {
            supportedJobs.put(value.getName(), inputsOf(value));
        } else if (value.hasExpired()) {
            supportedExpiries.put(value.getName(), value);
        } else if (value.hasKept()) {
            // The journal keeps only a site's latest value for a name, so this one may have replaced the other.
            supportedExpiries.put(
                    value.getName(),
                    value.toBuilder().setExpired(value.getKept()).build());
        }
    }

    private static List<String> inputsOf(Proposal job) {
        return JobInputs.names(Requests.submitOf(job.getJob()).getSpecification());
    }

    private static String datasetOf(Proposal expiry) {
        return Requests.removalOf(expiry.getExpired()).getName();
    }
}
