package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.opened;
import static io.quorate.protocol.evidence.Flaw.require;

import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.DatasetBinding;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.LevelApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Judges a value for one of the register's names, so that no site can invent, fail or cancel a job.
 *
 * <p>A verdict follows from the proposal and from decisions, which never change. So all correct sites
 * reach the same one, at any time. That is why a dataset's removal plays no part here. The one
 * exception is a client whose role has changed, while some sites still have the former federation's file.
 */
public final class Evidence {
    private static final Validity VALID = new Validity.Valid();

    private final SignatureVerifier verifier;

    public Evidence(SignatureVerifier verifier) {
        this.verifier = verifier;
    }

    /** How many sites must vouch for a failure. One liar and one weak site could claim a hang or a dead JVM. */
    public static int witnessesFor(FailureKind kind, Federation federation) {
        return switch (kind) {
            case FAILURE_KIND_EXCEPTION,
                    FAILURE_KIND_EXIT_CODE,
                    FAILURE_KIND_INVALID_INPUT,
                    FAILURE_KIND_TOO_MANY_COUNTERS,
                    FAILURE_KIND_INPUT_REMOVED -> federation.witnesses();
            default -> federation.correctMajority();
        };
    }

    /** Judges any input without throwing. {@code decided} gives the value bound to a name, if known. */
    public Validity check(Proposal proposal, Function<String, Optional<Proposal>> decided) {
        try {
            requireBounded(proposal);
            Validity verdict = checkValue(proposal, decided);
            return verdict instanceof Validity.Valid ? checkMandate(proposal, decided) : verdict;
        } catch (Flaw flaw) {
            return new Validity.Invalid(flaw.getMessage());
        }
    }

    private Validity checkValue(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        return switch (proposal.getValueCase()) {
            case DATASET -> checkDataset(proposal);
            case CLOSE -> {
                NightRules.checkClose(verifier, proposal);
                yield VALID;
            }
            case NIGHT_REMOVAL -> {
                NightRules.checkRemoval(verifier, proposal);
                yield VALID;
            }
            case REMOVAL -> checkRemoval(proposal, decided);
            case OUTPUT_REMOVAL -> checkOutputRemoval(proposal, decided);
            case EXPIRED, KEPT -> checkExpiry(proposal, decided);
            case TIMELY, LATE -> checkTimeliness(proposal, decided);
            case JOB -> checkJob(proposal, decided);
            case COMMITTED, FAILED, CANCELLED -> checkOutcome(proposal, decided);
            case LEVEL -> checkLevel(proposal);
            case EPOCH, HANDOVER, PUT_OFF -> new EpochRules(verifier, decided).check(proposal);
            case VALUE_NOT_SET -> throw new Flaw("the proposal has no value");
        };
    }

    /** A client's role counts for the first decision on its request. What follows from that is carried out in any case. */
    private Validity checkMandate(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        Optional<Signed> request = Authority.requestIn(proposal);
        require(
                request.isEmpty() || !Requests.namesAnotherBinding(Requests.read(request.get()), decided),
                "the request is about a former dataset or job of that name");
        if (proposal.hasTimely() || proposal.hasLate()) {
            return Authority.check(verifier.federation(), effectOf(request.orElseThrow()), decided);
        }
        if (request.isPresent() && !Requests.momentsOf(request.get()).isEmpty()) {
            var unused = effectOf(request.get());
            Optional<Proposal> timeliness = decided.apply(Expiries.nameOf(request.get()));
            if (timeliness.isEmpty()) {
                return new Validity.Needs(Expiries.nameOf(request.get()));
            }
            require(timeliness.get().hasTimely(), "the sites have decided that the request came too late");
            return VALID;
        }
        boolean followsItsExpiry = proposal.hasRemoval()
                && decided.apply(Expiries.nameOf(Requests.removalOf(proposal.getRemoval())))
                        .filter(expiry -> expiry.getExpired().equals(proposal.getRemoval()))
                        .isPresent();
        return followsItsExpiry ? VALID : Authority.check(verifier.federation(), proposal, decided);
    }

    /** Which of the two values a site supports depends on its own moment, and is not a matter of evidence. */
    private Validity checkTimeliness(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        Signed signed = Authority.requestIn(proposal).orElseThrow();
        require(openRequest(verifier, signed).getMomentsCount() > 0, "the request names no moment");
        requireName(proposal, Names.EXPIRY, Names.subjectOf(Expiries.nameOf(signed)));
        Proposal.Builder effect = effectOf(signed).toBuilder();
        if (effect.hasJob()) {
            effect.getJobBuilder().addAllOrder(verifier.federation().sites());
        }
        return checkValue(effect.build(), decided);
    }

    private static Proposal effectOf(Signed request) throws Flaw {
        return opened(Requests.effectOf(request), "only a job, a removal or a cancellation may name moments");
    }

    private Validity checkDataset(Proposal proposal) throws Flaw {
        DatasetBinding binding = proposal.getDataset();
        BindDataset dataset = openRequest(verifier, binding.getRequest(), Request.KindCase.BIND_DATASET)
                .getBindDataset();
        RequestRules.check(dataset);
        requireName(proposal, Names.DATASET, dataset.getName());
        SiteStatements.requireDistinctSigners(binding.getStatementsList());
        for (Signed signed : binding.getStatementsList()) {
            HoldingStatement statement = opened(
                    verifier.openFromSite(signed, HoldingStatement.getDefaultInstance()),
                    "a statement is not a site's word on a dataset");
            require(
                    statement.getRoot().equals(dataset.getRoot())
                            && statement.getBaseRootsList().equals(dataset.getBaseRootsList())
                            && statement.getManifestDigest().equals(dataset.getManifestDigest()),
                    "site %s vouches for other files",
                    signed.getSigner());
        }
        require(
                binding.getStatementsCount() >= verifier.federation().correctMajority(),
                "%s site(s) hold the dataset, and it takes %s",
                binding.getStatementsCount(),
                verifier.federation().correctMajority());
        return VALID;
    }

    private Validity checkRemoval(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        RemoveDataset removal = openRequest(verifier, proposal.getRemoval(), Request.KindCase.REMOVE_DATASET)
                .getRemoveDataset();
        requireName(proposal, Names.REMOVAL, removal.getName());
        if (removal.hasCondition()) {
            Optional<Proposal> expiry = decided.apply(Expiries.nameOf(removal));
            if (expiry.isEmpty()) {
                return new Validity.Needs(Expiries.nameOf(removal));
            }
            require(expiry.get().hasExpired(), "the sites have decided to keep dataset %s", removal.getName());
        }
        return onceBound(removal.getName(), decided);
    }

    /** Which of the two values a site supports depends on the jobs that it knows, and is not a matter of evidence. */
    private Validity checkExpiry(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        RemoveDataset removal = openRequest(
                        verifier, Authority.requestIn(proposal).orElseThrow(), Request.KindCase.REMOVE_DATASET)
                .getRemoveDataset();
        require(removal.hasCondition(), "the client asked for a removal without a condition");
        require(Names.isValid(removal.getName()), "a name is %s", Names.RULE);
        requireName(proposal, Names.EXPIRY, Names.subjectOf(Expiries.nameOf(removal)));
        return onceBound(removal.getName(), decided);
    }

    private static Validity onceBound(String dataset, Function<String, Optional<Proposal>> decided) {
        return decided.apply(Names.DATASET + dataset).isPresent() ? VALID : new Validity.Needs(Names.DATASET + dataset);
    }

    private Validity checkOutputRemoval(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        String jobId = openRequest(verifier, proposal.getOutputRemoval(), Request.KindCase.REMOVE_OUTPUT)
                .getRemoveOutput()
                .getJobId();
        requireName(proposal, Names.OUTPUT_REMOVAL, jobId);
        Optional<Proposal> outcome = decided.apply(Names.OUTCOME + jobId);
        if (outcome.isEmpty()) {
            return new Validity.Needs(Names.OUTCOME + jobId);
        }
        require(outcome.get().hasCommitted(), "job %s failed or was cancelled, so it has no output", jobId);
        return VALID;
    }

    private Validity checkJob(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        SubmitJob job = openJob(verifier, proposal);
        Specification specification = job.getSpecification();
        List<BindDataset> datasets = new ArrayList<>();
        for (String name : JobInputs.names(specification)) {
            Optional<Proposal> dataset = decided.apply(Names.DATASET + name);
            if (dataset.isEmpty()) {
                return new Validity.Needs(Names.DATASET + name);
            }
            datasets.add(Requests.datasetOf(dataset.get().getDataset()));
        }
        RequestRules.checkInputs(specification, datasets);
        NightRules.checkMissingBanks(job, datasets);
        for (String superseded : job.getSupersedesList()) {
            if (decided.apply(Names.JOB + superseded).isEmpty()) {
                return new Validity.Needs(Names.JOB + superseded);
            }
        }
        return VALID;
    }

    private Validity checkOutcome(Proposal proposal, Function<String, Optional<Proposal>> decided) throws Flaw {
        String jobId = Names.subjectOf(proposal.getName());
        requireName(proposal, Names.OUTCOME, jobId);
        Optional<Proposal> binding = decided.apply(Names.JOB + jobId);
        if (binding.isEmpty()) {
            return new Validity.Needs(Names.JOB + jobId);
        }
        new OutcomeRules(verifier, Requests.submitOf(binding.get().getJob())).check(proposal);
        return VALID;
    }

    private Validity checkLevel(Proposal proposal) throws Flaw {
        int level = opened(Names.levelIn(proposal.getName()), "the value belongs to the name of a level");
        List<Signed> approvals = proposal.getLevel().getApprovalsList();
        SiteStatements.requireDistinctSigners(approvals);
        for (Signed signed : approvals) {
            LevelApproval approval = opened(
                    verifier.openFromSite(signed, LevelApproval.getDefaultInstance()), "an approval is not a site's");
            require(approval.getLevel() == level, "site %s approves another level", signed.getSigner());
        }
        int quorum = verifier.federation().quorum();
        require(approvals.size() >= quorum, "%s site(s) approve the level, and it takes %s", approvals.size(), quorum);
        return VALID;
    }

    /** Checks all of a job's binding that does not depend on its dataset. */
    static SubmitJob openJob(SignatureVerifier verifier, Proposal proposal) throws Flaw {
        require(proposal.hasJob(), "the value is not a job's binding");
        SubmitJob job = openRequest(verifier, proposal.getJob().getRequest(), Request.KindCase.SUBMIT_JOB)
                .getSubmitJob();
        RequestRules.check(job, verifier.federation());
        requireName(proposal, Names.JOB, job.getId());
        require(
                proposal.getJob().getOrderList().stream()
                        .sorted()
                        .toList()
                        .equals(verifier.federation().sites()),
                "the order must name every site once");
        int sites = verifier.federation().size();
        int replicas = Requests.replicasOf(job, verifier.federation());
        int sharing = proposal.getJob().getSharingSites();
        int mostSharing = job.getSharingSites() == 0 ? sites : Math.max(replicas, job.getSharingSites());
        int ready = proposal.getJob().getReadySites();
        require(
                sharing == 0 || (sharing >= replicas && sharing <= mostSharing),
                "%s to %s sites may share the stripes",
                replicas,
                mostSharing);
        require(
                ready == 0 || (ready >= Math.max(replicas, sharing) && ready <= sites),
                "the ready sites must include those that share the stripes");
        return job;
    }

    static Request openRequest(SignatureVerifier verifier, Signed signed, Request.KindCase kind) throws Flaw {
        Request request = openRequest(verifier, signed);
        require(request.getKindCase() == kind, "the client asked for something else");
        return request;
    }

    private static Request openRequest(SignatureVerifier verifier, Signed signed) throws Flaw {
        return opened(
                verifier.openFromClient(signed, Request.getDefaultInstance()),
                "the request is not signed by a client of this federation");
    }

    private static void requireBounded(Proposal proposal) throws Flaw {
        require(
                proposal.getSerializedSize() <= Limits.MAX_PROPOSAL_BYTES,
                "a proposal takes at most %s bytes",
                Limits.MAX_PROPOSAL_BYTES);
        require(Unpadded.holds(proposal), "the proposal has unknown fields");
    }

    private static void requireName(Proposal proposal, String kind, String subject) throws Flaw {
        require(Names.isValid(subject), "a name is %s", Names.RULE);
        require(proposal.getName().equals(kind + subject), "the value belongs to the name %s", kind + subject);
    }
}
