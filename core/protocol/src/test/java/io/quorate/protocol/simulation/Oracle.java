package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.CAUGHT_UP_FIRST;
import static io.quorate.protocol.simulation.Violation.Promise.NO_FALSE_FAILURE;
import static io.quorate.protocol.simulation.Violation.Promise.NO_UNVOTED_RESULT;
import static io.quorate.protocol.simulation.Violation.Promise.ONE_VALUE_PER_NAME;
import static io.quorate.protocol.simulation.Violation.Promise.ONLY_WHAT_A_CLIENT_ASKED;
import static io.quorate.protocol.simulation.Violation.Promise.OUTPUT_IS_STORED;
import static io.quorate.protocol.simulation.Violation.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.tally.Pledge;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.CloseNight;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.FailureStatement;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.NonceSeed;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Prevote;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.StoredPart;
import io.quorate.protocol.wire.VoteBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Checks the safety promises at every step of every correct site, against what really happened in the fakes. */
final class Oracle {
    private record Binding(Proposal value, Decision decision, long atMillis) {}

    private final World world;
    private final RegisterAudit register;
    private final TrafficMeter traffic;
    private final ResourceAudit resources;
    private final SortedMap<String, Binding> bindings = new TreeMap<>();
    private final Set<String> forgotten = new TreeSet<>();
    private final SortedMap<String, WorkAudit> audits = new TreeMap<>();
    private final IdentityHashMap<Decision, String> checked = new IdentityHashMap<>();
    /** What each site has told, or would tell, a client since it last lost its disk. */
    private final Map<Node, Set<String>> known = new HashMap<>();
    /** For a site that is catching up: what it has no excuse not to know when it is done. */
    private final Map<Node, Set<String>> mustLearn = new HashMap<>();

    /** Told of all that a correct site signs, as it leaves the site. */
    BiConsumer<Node, Message> onSigning = (node, message) -> {};

    /** Told of each message with pledges that a correct site sends. */
    BiConsumer<Node, List<Pledge>> onPledging = (node, pledges) -> {};

    Oracle(World world) {
        this.world = world;
        register = new RegisterAudit(world);
        traffic = new TrafficMeter(world);
        resources = new ResourceAudit(world);
    }

    ResourceAudit resources() {
        return resources;
    }

    TrafficMeter traffic() {
        return traffic;
    }

    /** Null until a correct site knows the binding. */
    FakeJob boundJob(String jobId) {
        WorkAudit audit = audits.get(jobId);
        return audit == null ? null : audit.job();
    }

    List<WorkAudit> audits() {
        return List.copyOf(audits.values());
    }

    Optional<Proposal> valueOf(String name) {
        return Optional.ofNullable(bindings.get(name)).map(Binding::value);
    }

    /** When the first correct site learned of it. */
    long boundAtMillis(String name) {
        return bindings.get(name).atMillis();
    }

    boolean knows(Node node, String name) {
        return knownTo(node).contains(name);
    }

    /** Until a client has them removed. */
    List<StoredPart> acknowledgedParts() {
        List<StoredPart> parts = new ArrayList<>();
        audits.forEach((id, audit) -> {
            if (valueOf(Names.OUTCOME + id).filter(Proposal::hasCommitted).isPresent()
                    && valueOf(Names.OUTPUT_REMOVAL + id).isEmpty()) {
                parts.addAll(audit.parts());
            }
        });
        return parts;
    }

    /** What the site has signed for in jobs that have no outcome yet. */
    List<StoredPart> signedInOpenJobs(Node node) {
        return audits.values().stream()
                .filter(audit -> valueOf(Names.OUTCOME + audit.job().id()).isEmpty())
                .flatMap(audit -> audit.signedBy(node).stream())
                .toList();
    }

    void starting(Node node) {
        Set<String> names = new TreeSet<>(bindings.keySet());
        world.correctNodes().stream().filter(peer -> peer != node).forEach(peer -> names.retainAll(knownTo(peer)));
        if (world.federation().faults() == 0) {
            // It has to hear from 2f peers, which is none.
            names.clear();
        }
        names.addAll(knownTo(node));
        mustLearn.put(node, names);
    }

    void lostDisk(Node node) {
        knownTo(node).clear();
        register.lostDisk(node);
        audits.values().forEach(audit -> audit.lostDisk(node));
    }

    /** More than f journals are lost. A name that no store holds was never acknowledged, and may be bound anew. */
    void forgetAllBut(Set<String> stored) {
        bindings.keySet().stream().filter(name -> !stored.contains(name)).forEach(forgotten::add);
        bindings.keySet().retainAll(stored);
        audits.keySet().removeIf(id -> !stored.contains(Names.JOB + id));
        register.forgetAllBut(stored);
    }

    /** The site's step is synced, and its effects are about to be performed. */
    void stepped(Node node, boolean wroteJournal, List<Message> signed) {
        if (node.isByzantine()) {
            return;
        }
        Set<String> due = node.core().isCaughtUp() ? mustLearn.remove(node) : null;
        if (wroteJournal || due != null) {
            readDecisions(node);
        }
        if (due != null) {
            require(
                    knownTo(node).containsAll(due),
                    CAUGHT_UP_FIRST,
                    "%s answers clients, knowing %s of %s",
                    node,
                    knownTo(node),
                    due);
        }
        for (Message message : signed) {
            signed(node, message);
        }
    }

    void sent(Node node, String to, PeerMessage message) {
        resources.sent(node, message);
        if (message.getVoting().hasPledges()) {
            WorkAudit audit = auditOf(node, message.getVoting().getJobId());
            List<Pledge> pledges = Pledge.unpack(message.getVoting().getPledges());
            pledges.forEach(pledge -> audit.pledged(node, pledge));
            onPledging.accept(node, pledges);
        }
        if (message.getVoting().getRevealsCount() > 0) {
            WorkAudit audit = auditOf(node, message.getVoting().getJobId());
            message.getVoting().getRevealsList().forEach(reveal -> audit.revealed(node, reveal));
        }
        for (JobProgress claim : message.getHeartbeat().getJobsList()) {
            BitSet.valueOf(new long[] {claim.getCertifiedStripes()}).stream()
                    .forEach(stripe -> auditOf(node, claim.getJobId()).certified(node, stripe));
        }
        if (!world.node(to).isByzantine()) {
            traffic.sent(node, to, message);
        }
    }

    /** After the outcome a site may run a stripe again, to restore its parts. */
    void asked(Node node, RunTasks command) {
        if (!node.isByzantine() && !knows(node, Names.OUTCOME + command.getJobId())) {
            auditOf(node, command.getJobId()).asked(node, command);
        }
    }

    void attempted(Node node, Attempt attempt) {
        if (!node.isByzantine()) {
            auditOf(node, attempt.getJobId()).attempted(node, attempt);
        }
    }

    void deleted(Node node, StoredPart part) {
        require(
                node.isByzantine() || !acknowledgedParts().contains(part),
                OUTPUT_IS_STORED,
                "%s deleted acknowledged part %s of %s",
                node,
                part.getIndex(),
                part.getJobId());
    }

    void deleted(Node node, ByteString blob) {
        audits.forEach((id, audit) -> require(
                node.isByzantine()
                        || !knows(node, Names.JOB + id)
                        || knows(node, Names.OUTPUT_REMOVAL + id)
                        || JobInputs.names(audit.job().specification()).stream()
                                .anyMatch(dataset -> knows(node, Names.REMOVAL + dataset))
                        || valueOf(Names.OUTCOME + id)
                                .filter(outcome -> !outcome.hasCommitted())
                                .isPresent()
                        || !blob.equals(audit.job().specification().getCodeDigest()),
                OUTPUT_IS_STORED,
                "%s deleted the code of %s",
                node,
                id));
    }

    private void signed(Node node, Message message) {
        if (message instanceof NonceSeed) {
            // It stays in the site.
            return;
        }
        onSigning.accept(node, message);
        if (message instanceof Prevote vote) {
            register.prevoted(node, vote);
        } else if (message instanceof Precommit vote) {
            register.precommitted(node, vote);
        } else if (message instanceof VoteBatch batch) {
            require(node.core().isCaughtUp(), CAUGHT_UP_FIRST, "%s votes on tasks while it catches up", node);
            audits.values().stream()
                    .filter(audit -> audit.key().equals(batch.getJobKey()))
                    .findFirst()
                    .orElseThrow(
                            () -> new Violation(ONLY_WHAT_A_CLIENT_ASKED, node + " votes on a job that is not bound"))
                    .voted(node, batch);
        } else if (message instanceof ResultStatement statement) {
            auditOf(node, statement.getJobId()).stated(node, statement);
        } else if (message instanceof FailureStatement statement) {
            auditOf(node, statement.getJobId()).stated(node, statement);
        }
    }

    private void readDecisions(Node node) {
        Set<String> names = new TreeSet<>();
        for (String name : node.core().decidedNames("")) {
            Decision decision = node.core().decision(name).orElseThrow();
            names.add(checked.computeIfAbsent(decision, fresh -> check(node, fresh)));
            checkStorage(node, name);
        }
        require(names.containsAll(knownTo(node)), ONE_VALUE_PER_NAME, "%s forgot one of %s", node, knownTo(node));
        known.put(node, names);
    }

    /** What the site would tell a client that waits for an acknowledgement. */
    private void checkStorage(Node node, String name) {
        SiteCore.Storage said = node.core().storageOf(name);
        boolean isTrue = switch (said) {
            case UNSAVED -> true;
            case OWN_STORE -> node.store().decisions.everSaved.contains(name);
            case QUORUM ->
                world.nodes().stream()
                                .filter(each -> each.isByzantine()
                                        || each.store().decisions.everSaved.contains(name))
                                .map(Node::site)
                                .distinct()
                                .count()
                        >= world.federation().asOf(node.epoch).quorum();
        };
        require(isTrue, ONE_VALUE_PER_NAME, "%s wrongly says %s of %s", node, said, name);
    }

    private String check(Node node, Decision decision) {
        Proposal value = parse(decision);
        String name = value.getName();
        register.decided(node, name, decision);
        if (!bindings.containsKey(name)) {
            world.timeline().note(node.toString(), () -> "is the first to know " + world.describe(value));
            bindings.put(name, new Binding(value, decision, world.timeline().nowMillis()));
            checkValue(name, value);
            checkExpiries();
        }
        // A site that is catching up can hear of an outcome before the binding, but some site knew them in order.
        String jobName = Names.JOB + Names.subjectOf(name);
        boolean hasOutlivedItsJob = forgotten.contains(jobName) && !bindings.containsKey(jobName);
        if (name.startsWith(Names.OUTCOME) && !hasOutlivedItsJob) {
            Binding job = bindings.get(jobName);
            Receipts.Finding finding = Receipts.verify(world.keys().verifier(), Receipts.of(job.decision(), decision));
            require(finding instanceof Receipts.Proven, NO_UNVOTED_RESULT, "%s's receipt: %s", node, finding);
        }
        return name;
    }

    /** The jobs on a dataset that has expired are for ever those that its client saw. */
    private void checkExpiries() {
        for (Binding expiry : bindings.values()) {
            if (expiry.value().hasExpired()) {
                RemoveDataset request = requestIn(expiry.value().getExpired()).getRemoveDataset();
                Map<String, ByteString> readers = new HashMap<>();
                audits.values().forEach(audit -> Expiries.addReader(audit.job().request(), readers));
                require(
                        readers.getOrDefault(request.getName(), Expiries.NO_READERS)
                                .equals(request.getCondition().getReadersChecksum()),
                        ONLY_WHAT_A_CLIENT_ASKED,
                        "dataset %s has expired, though a new job reads it",
                        request.getName());
            }
        }
    }

    private void checkValue(String name, Proposal value) {
        String subject = Names.subjectOf(name);
        String asked = switch (value.getValueCase()) {
            case DATASET ->
                Names.DATASET
                        + requestIn(value.getDataset().getRequest())
                                .getBindDataset()
                                .getName();
            case CLOSE -> {
                CloseNight close = requestIn(value.getClose().getRequest()).getCloseNight();
                yield Names.CLOSE + close.getNight() + "." + close.getBank();
            }
            case NIGHT_REMOVAL ->
                Names.NIGHT_REMOVAL
                        + requestIn(value.getNightRemoval()).getRemoveNight().getNight();
            case REMOVAL ->
                Names.REMOVAL + requestIn(value.getRemoval()).getRemoveDataset().getName();
            case EXPIRED -> Expiries.nameOf(requestIn(value.getExpired()).getRemoveDataset());
            case KEPT -> Expiries.nameOf(requestIn(value.getKept()).getRemoveDataset());
            case TIMELY, LATE -> {
                Signed request = value.hasTimely() ? value.getTimely() : value.getLate();
                var unused = requestIn(request);
                yield Expiries.nameOf(request);
            }
            case OUTPUT_REMOVAL ->
                Names.OUTPUT_REMOVAL
                        + requestIn(value.getOutputRemoval()).getRemoveOutput().getJobId();
            case JOB ->
                Names.JOB
                        + requestIn(value.getJob().getRequest()).getSubmitJob().getId();
            case CANCELLED ->
                Names.OUTCOME + requestIn(value.getCancelled()).getCancelJob().getId();
            case COMMITTED, FAILED -> Names.OUTCOME + subject;
            case LEVEL -> Names.LEVEL + subject;
            case EPOCH ->
                value.getEpoch().getApprovalsList().stream()
                        .flatMap(signed -> world.keys().contentOf(signed, PlanApproval.class).stream())
                        .filter(approval ->
                                approval.getPlan().equals(value.getEpoch().getPlan()))
                        .map(PlanApproval::getName)
                        .distinct()
                        .collect(Collectors.joining(" and "));
            case HANDOVER, PUT_OFF -> Names.HANDOVER + subject;
            case VALUE_NOT_SET -> "";
        };
        require(asked.equals(name), ONLY_WHAT_A_CLIENT_ASKED, "%s is bound to a value for %s", name, asked);
        if (value.hasJob()) {
            FakeJob job = world.jobOf(
                    requestIn(value.getJob().getRequest()).getSubmitJob().getSpecification());
            audits.put(subject, new WorkAudit(world, job));
        } else if (value.hasCommitted()) {
            auditOf(null, subject).committed(value.getCommitted().getResultsList());
            auditOf(null, subject).requireRightCounters(value.getCommitted());
            value.getCommitted()
                    .getStatementsList()
                    .forEach(signed -> world.keys()
                            .contentOf(signed, ResultStatement.class)
                            .ifPresent(auditOf(null, subject)::requireRightCounters));
        } else if (value.hasFailed()) {
            require(
                    value.getFailed().getStatementsCount() > 0,
                    NO_FALSE_FAILURE,
                    "%s failed on nobody's word",
                    subject);
            for (Signed signed : value.getFailed().getStatementsList()) {
                auditOf(null, subject)
                        .failed(world.keys()
                                .contentOf(signed, FailureStatement.class)
                                .orElseThrow(() -> new Violation(NO_FALSE_FAILURE, subject + " failed on a forgery")));
            }
        }
    }

    private Request requestIn(Signed signed) {
        return world.keys()
                .contentOf(signed, Request.class)
                .filter(request -> signed.getSigner().equals(Keys.CLIENT))
                .orElseThrow(
                        () -> new Violation(ONLY_WHAT_A_CLIENT_ASKED, "a name is bound without a client's request"));
    }

    WorkAudit auditOf(Node node, String jobId) {
        WorkAudit audit = audits.get(jobId);
        require(audit != null, ONLY_WHAT_A_CLIENT_ASKED, "%s acts on %s, which is not bound", node, jobId);
        return audit;
    }

    private Set<String> knownTo(Node node) {
        return known.computeIfAbsent(node, any -> new TreeSet<>());
    }

    private static Proposal parse(Decision decision) {
        try {
            return Proposal.parseFrom(decision.getProposal());
        } catch (InvalidProtocolBufferException garbage) {
            throw new Violation(ONLY_WHAT_A_CLIENT_ASKED, "a name is bound to bytes that are no proposal");
        }
    }
}
