package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.CancelJob;
import io.quorate.protocol.wire.CloseBinding;
import io.quorate.protocol.wire.DatasetBinding;
import io.quorate.protocol.wire.HoldingStatement;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.RemoveOutput;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** Clients that repeat a request until a site that they can reach has a decision on its name. */
final class Client {
    private static final int RETRY_MILLIS = 700;

    private final World world;
    private final List<Runnable> answered = new ArrayList<>();
    private final Map<Proposal, Proposal> tries = new HashMap<>();
    private final SortedSet<String> awaited = new TreeSet<>();

    Client(World world) {
        this.world = world;
    }

    /** The names that have to be bound before a run is complete. */
    SortedSet<String> awaited() {
        return awaited;
    }

    /** Delivers the files to the holders, has them surveyed, and asks for the name. */
    void adopt(FakeDataset dataset, List<String> holders) {
        world.define(dataset);
        DatasetBinding.Builder binding =
                DatasetBinding.newBuilder().setRequest(sign(Request.newBuilder().setBindDataset(dataset.request())));
        for (String site : holders) {
            world.nodesOf(site).forEach(node -> node.store().deliver(dataset));
            binding.addStatements(world.keys()
                    .sign(
                            site,
                            HoldingStatement.newBuilder()
                                    .setRoot(dataset.root())
                                    .setManifestDigest(dataset.manifestDigest())
                                    .build()));
        }
        insist(named(Names.DATASET + dataset.name()).setDataset(binding), List.of(), false);
    }

    /** A bank's close with these seals, for which these sites have vouched. */
    void close(String night, String bank, List<ByteString> seals, List<String> sites, boolean viaOneSite) {
        Close close = Close.read(sign(Close.requestFor(night, bank, seals, List.of()).toBuilder()))
                .orElseThrow();
        CloseBinding.Builder binding = CloseBinding.newBuilder().setRequest(close.signed());
        sites.forEach(site -> binding.addStatements(world.keys().sign(site, close.statement())));
        insist(named(close.name()).setClose(binding), List.of(), viaOneSite);
    }

    /** As a client does once level 10 is in force. */
    void removeNamingItsBinding(String name, Request.Builder request) {
        request.setAsOperator(true)
                .setBindingDigest(
                        Requests.digestOfBinding(world.oracle().valueOf(name).orElseThrow()));
        insist(Requests.effectOf(sign(request)).orElseThrow().toBuilder(), List.of(), false);
    }

    void remove(FakeDataset dataset) {
        Signed request = sign(Request.newBuilder()
                .setAsOperator(true)
                .setRemoveDataset(RemoveDataset.newBuilder().setName(dataset.name())));
        insist(named(Names.REMOVAL + dataset.name()).setRemoval(request), List.of(), false);
    }

    /** @param viaOneSite as with {@code --via}, but another site is tried each time */
    void submit(FakeJob job, boolean viaOneSite) {
        world.define(job);
        awaited.add(Names.OUTCOME + job.id());
        insist(binding(job), List.of(job.specification().getCodeDigest()), viaOneSite);
    }

    Proposal.Builder binding(FakeJob job) {
        Signed request = sign(Request.newBuilder()
                .setSubmitJob(job.request())
                .setAsOperator(job.request().getPriority() == Priority.HIGH.number()));
        return named(Names.JOB + job.id()).setJob(JobBinding.newBuilder().setRequest(request));
    }

    /** What {@code prune} offers after a look that showed these jobs. */
    Proposal expiry(FakeDataset dataset, String nonce, List<FakeJob> seen) {
        Map<String, ByteString> readers = new HashMap<>();
        seen.forEach(job -> Expiries.addReader(job.request(), readers));
        RemoveDataset.Builder request = RemoveDataset.newBuilder().setName(dataset.name());
        request.getConditionBuilder()
                .setReadersChecksum(readers.getOrDefault(dataset.name(), Expiries.NO_READERS))
                .setNonce(nonce);
        return named(Expiries.nameOf(request.build()))
                .setExpired(sign(Request.newBuilder().setAsOperator(true).setRemoveDataset(request)))
                .build();
    }

    /** On the strength of a look that showed no job on the dataset. */
    void prune(FakeDataset dataset, String nonce) {
        insist(expiry(dataset, nonce, List.of()).toBuilder(), List.of(), false);
    }

    /** Cancels whichever specification wins the ID, once one has. */
    void cancel(String jobId, boolean viaOneSite) {
        FakeJob job = world.oracle().boundJob(jobId);
        if (job == null) {
            world.timeline().after(RETRY_MILLIS, () -> cancel(jobId, viaOneSite));
            return;
        }
        Signed request = sign(Request.newBuilder()
                .setCancelJob(CancelJob.newBuilder().setId(jobId).setSpecificationDigest(job.specificationDigest())));
        insist(named(Names.OUTCOME + jobId).setCancelled(request), List.of(), viaOneSite);
    }

    /** Once the job has ended, and if it is committed. */
    void removeOutput(String jobId) {
        Optional<Proposal> outcome = world.oracle().valueOf(Names.OUTCOME + jobId);
        if (outcome.isEmpty()) {
            world.timeline().after(RETRY_MILLIS, () -> removeOutput(jobId));
        } else if (outcome.get().hasCommitted()) {
            Signed request = sign(Request.newBuilder()
                    .setAsOperator(true)
                    .setRemoveOutput(RemoveOutput.newBuilder().setJobId(jobId)));
            insist(named(Names.OUTPUT_REMOVAL + jobId).setOutputRemoval(request), List.of(), false);
        }
    }

    /** As a user does after a rebuild, which may have lost what was not acknowledged. */
    void repeatEveryRequest() {
        answered.forEach(request -> world.timeline().after(RETRY_MILLIS, request));
        answered.clear();
    }

    private void insist(Proposal.Builder builder, List<ByteString> blobs, boolean viaOneSite) {
        Proposal proposal = builder.build();
        awaited.add(proposal.getName());
        List<Node> reachable = new ArrayList<>();
        for (Node node : world.nodes()) {
            if (node.isReachable()) {
                blobs.forEach(node::upload);
                reachable.add(node);
            }
        }
        for (Node node :
                viaOneSite && !reachable.isEmpty() ? List.of(world.dice().pick(reachable)) : reachable) {
            node.offer(needsMoments(proposal, node) ? timely(proposal, reachable) : proposal);
        }
        world.timeline().after(RETRY_MILLIS, () -> {
            if (world.nodes().stream()
                    .noneMatch(node -> node.isReachable() && world.oracle().knows(node, proposal.getName()))) {
                insist(builder, blobs, viaOneSite);
            } else {
                answered.add(() -> insist(builder, blobs, viaOneSite));
            }
        });
    }

    /** Most runs spare themselves the second binding. A federation whose level has risen to 10 insists on it. */
    private boolean needsMoments(Proposal proposal, Node site) {
        return (proposal.hasRemoval()
                        || proposal.hasExpired()
                        || proposal.hasOutputRemoval()
                        || proposal.hasCancelled())
                && world.foundingLevel < Levels.OF_DATED_JOBS
                && site.core().view().getLevel().getInForce() >= Levels.OF_DATED_JOBS;
    }

    /** The same try, until the sites have turned it down. */
    private Proposal timely(Proposal effect, List<Node> asked) {
        return tries.compute(effect, (same, last) -> {
            if (last != null
                    && world.oracle()
                            .valueOf(last.getName())
                            .filter(Proposal::hasLate)
                            .isEmpty()) {
                return last;
            }
            Request.Builder request = Requests.read(Authority.requestIn(effect).orElseThrow()).toBuilder();
            asked.forEach(
                    node -> request.putMoments(node.site(), node.core().view().getMoment()));
            Signed signed = sign(request);
            return named(Expiries.nameOf(signed)).setTimely(signed).build();
        });
    }

    private Signed sign(Request.Builder request) {
        return world.keys().sign(Keys.CLIENT, request.build());
    }

    private static Proposal.Builder named(String name) {
        return Proposal.newBuilder().setName(name);
    }
}
