package io.quorate.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.FolderFile;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SubmitJob;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How a job ended, according to a receipt that was verified. */
public final class Outcome {
    private final Receipts.Proven proven;
    private final JobOutput output;

    Outcome(Receipts.Proven proven) {
        this.proven = proven;
        this.output = new JobOutput(proven.outcome().getCommitted());
    }

    /** Rejection takes more than f faulty sites, since q of them signed both decisions. */
    static Outcome of(SignatureVerifier verifier, RegisterClient.Proof binding, RegisterClient.Proof outcome) {
        requireListed(verifier, binding.value().getJob().getRequest());
        if (outcome.value().hasCancelled()) {
            requireListed(verifier, outcome.value().getCancelled());
        }
        Receipts.Finding finding = Receipts.verify(verifier, Receipts.of(binding.decision(), outcome.decision()));
        if (finding instanceof Receipts.Rejected rejected) {
            requireKnownKeys(verifier.forValue(Digests.sha256(outcome.decision().getProposal())), outcome.value());
            throw new QuorateException(
                    QuorateException.Kind.UNVERIFIED,
                    "the sites decided " + outcome.value().getName() + " without evidence: " + rejected.reason()
                            + ". More than f of them are faulty; do not use this federation's results");
        }
        return new Outcome((Receipts.Proven) finding);
    }

    /** A quorum has accepted the request, so it is this client's file that is behind. No refusal: the call may have taken effect. */
    private static void requireListed(SignatureVerifier verifier, Signed request) {
        if (!verifier.federation().clientKeys().containsKey(request.getSigner())) {
            throw QuorateException.noAnswer("this job was submitted or cancelled by client "
                    + Untrusted.line(request.getSigner())
                    + ", whom your federation's file does not list, so its receipt cannot be checked. Get the current"
                    + " file from an operator, and repeat this");
        }
    }

    /** The same for the sites' keys: the precommits may hold without a new one, and the statements not. */
    private static void requireKnownKeys(SignatureVerifier verifier, Proposal outcome) {
        Message type =
                outcome.hasCommitted() ? ResultStatement.getDefaultInstance() : FailureStatement.getDefaultInstance();
        List<Signed> statements = outcome.hasCommitted()
                ? outcome.getCommitted().getStatementsList()
                : outcome.getFailed().getStatementsList();
        for (Signed statement : statements) {
            if (verifier.openFromSite(statement, type).isEmpty()) {
                throw QuorateException.noAnswer("your federation's file cannot verify the statement of site "
                        + Untrusted.line(statement.getSigner()) + " in "
                        + outcome.getName().replace('/', ' ')
                        + ", as after that site's key was replaced. Get the current file from an operator, and repeat"
                        + " this. If yours is current, more than f sites are faulty");
            }
        }
    }

    /** The request that the job's ID is bound to. With {@link #onlyFolder}, just the ID and what the job's outline shows. */
    public SubmitJob job() {
        return proven.job();
    }

    public JobState state() {
        return stateOf(proven.outcome());
    }

    /** As the sites store them. Empty unless the job is committed. */
    public List<Part> parts() {
        return output.parts();
    }

    /** The files of a download. Of a job in folders only {@link Client#get} and {@link ResultFolder#verify} learn them. */
    public List<ResultFile> files() {
        if (hasFolders()) {
            List<List<FolderFile>> byPart = proven.listing()
                    .orElseThrow(() -> new IllegalStateException("the job is in folders; get it to learn its files"))
                    .byPart();
            return IntStream.range(0, byPart.size())
                    .boxed()
                    .flatMap(part -> byPart.get(part).stream()
                            .map(file ->
                                    new ResultFile(file.getFolder(), part, file.getSha256(), file.getLengthBytes())))
                    .toList();
        }
        boolean omitsEmpty = isSet(ResultFolder.OMIT_EMPTY_PARTS);
        Set<String> counters =
                omitsEmpty ? openCounters(List.of()).map(Map::keySet).orElse(Set.of()) : Set.of();
        List<Part> parts = parts();
        return IntStream.range(0, parts.size())
                .filter(index -> !omitsEmpty
                        || parts.get(index).getLengthBytes() > 0
                        || counters.contains(ResultFolder.counterOfBlankPart(index)))
                .mapToObj(index -> new ResultFile(
                        Folders.TOP,
                        index,
                        parts.get(index).getSha256(),
                        parts.get(index).getLengthBytes()))
                .toList();
    }

    boolean isSet(String name) {
        return job().getSpecification().getParametersList().stream()
                .anyMatch(parameter ->
                        parameter.getName().equals(name) && parameter.getValue().equals("true"));
    }

    /** The folder to which the receipt, and so {@link #files}, is confined, if it is. */
    public Optional<String> onlyFolder() {
        return proven.listing().map(Receipts.Listing::folder).filter(folder -> !folder.equals(Folders.TOP));
    }

    /** Whether the job has committed a result in named folders. */
    public boolean hasFolders() {
        return output.hasFolders();
    }

    boolean isProvenBy(Receipts.Proven other) {
        return proven.outcome().equals(other.outcome());
    }

    /** In hex. Two jobs with the same output have the same one. */
    public Optional<String> resultDigest() {
        return state() == JobState.COMMITTED ? Optional.of(Digests.hex(output.digest())) : Optional.empty();
    }

    /** The sites whose statements certify the result. */
    public List<String> witnesses() {
        return output.witnesses();
    }

    /** The same for one stripe. Empty unless the job is committed. */
    List<String> witnesses(int stripe) {
        return output.witnesses(stripe);
    }

    public Optional<Failure> failure() {
        if (state() != JobState.FAILED) {
            return Optional.empty();
        }
        return Optional.of(Failure.of(new Stripes(job().getSpecification()), failureStatements()));
    }

    /** Empty if the job is committed. */
    public Optional<String> reason() {
        return state() == JobState.CANCELLED
                ? Optional.of("cancelled by " + proven.outcome().getCancelled().getSigner())
                : failure().map(Failure::summary);
    }

    /**
     * The job's totals, added up over its stripes. An outcome from before version 4 of the protocol has only their
     * digests, and then for each stripe some view must show the totals that its witnesses signed for.
     */
    Optional<SortedMap<String, Long>> openCounters(Collection<JobView> views) {
        SortedMap<String, Long> totals = new TreeMap<>();
        for (int stripe = 0; stripe < output.stripes(); stripe++) {
            ByteString signedFor = output.countersDigest(stripe);
            List<List<Counter>> claims = new ArrayList<>(List.of(output.counters(stripe)));
            for (JobView view : views) {
                claims.add(ViewMerger.stripeIn(view, stripe).getCountersList());
            }
            Optional<List<Counter>> proven = claims.stream()
                    .filter(claim -> Digests.ofCounters(claim).equals(signedFor))
                    .findFirst();
            if (proven.isEmpty()) {
                return Optional.empty();
            }
            proven.get().forEach(total -> totals.merge(total.getName(), total.getValue(), Long::sum));
        }
        return Optional.of(totals).filter(any -> state() == JobState.COMMITTED);
    }

    long intermediateBytes() {
        return output.intermediateBytes();
    }

    /** The parts that each site had stored when the job committed. */
    SortedMap<String, BitSet> storedParts() {
        return output.holders();
    }

    static JobState stateOf(Proposal outcome) {
        return outcome.hasCommitted() ? JobState.COMMITTED : outcome.hasFailed() ? JobState.FAILED : JobState.CANCELLED;
    }

    /** The receipt's check covered the signatures, which may be those of retired keys. */
    private SortedMap<String, FailureStatement> failureStatements() {
        SortedMap<String, FailureStatement> opened = new TreeMap<>();
        for (Signed each : proven.outcome().getFailed().getStatementsList()) {
            opened.put(
                    each.getSigner(),
                    Unpadded.parse(each.getPayload(), FailureStatement.getDefaultInstance())
                            .orElseThrow());
        }
        return opened;
    }
}
