package io.quorate.faults.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.FaultFolder.Order;
import io.quorate.faults.control.Node;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.SiteView;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A site's honest core, with the deceits that the lab has ordered laid around it. */
final class Liar implements SiteCore {
    private final SiteCore core;
    private final Context context;
    private final Node node;
    private final Tap tap;
    private final Overheard overheard;
    private final Map<Order<Fault.Lie>, Deceit> deceits = new LinkedHashMap<>();

    Liar(SiteCore core, Context context, Node node) {
        this.core = core;
        this.context = context;
        this.node = node;
        this.tap = new Tap(node.folder().tap());
        this.overheard = new Overheard(core);
    }

    @Override
    public void handle(Event event, long nowMillis) {
        if (event instanceof Event.FromPeer fromPeer) {
            tap.record(fromPeer);
            overheard.note(fromPeer.message());
        }
        Optional<Event> admitted = Optional.of(event);
        for (Deceit deceit : deceits.values()) {
            admitted = admitted.flatMap(deceit::admit);
        }
        admitted.ifPresent(each -> core.handle(each, nowMillis));
    }

    @Override
    public Effects advance(long nowMillis) {
        Effects honest = core.advance(nowMillis);
        honest.messages().forEach(envelope -> overheard.note(envelope.message()));
        Effects effects = new Effects(
                honest.journal(),
                new ArrayList<>(honest.messages()),
                new ArrayList<>(honest.engine()),
                new ArrayList<>(honest.store()));
        List<Order<Fault.Lie>> orders = node.orders(Fault.Lie.class);
        for (Order<Fault.Lie> order : List.copyOf(deceits.keySet())) {
            if (!orders.contains(order)) {
                deceits.remove(order).end(effects, nowMillis);
            }
        }
        for (Order<Fault.Lie> order : orders) {
            deceits.computeIfAbsent(order, this::deceitFor).distort(effects, nowMillis);
        }
        return effects;
    }

    private Deceit deceitFor(Order<Fault.Lie> order) {
        Plot plot = new Plot(context, core, overheard, node, order);
        return switch (order.fault().trick()) {
            case EQUIVOCATE -> new Equivocation(plot);
            case WITHHOLD -> new Withholding(plot);
            case FORGE -> new Forgery(plot);
            case FLOOD -> new Flood(plot);
            case AMPLIFY -> new Amplification(plot);
            case FALSE_STORE -> new FalseStore(plot);
            case INVENT_NAMES -> new InventedNames(plot);
            case ECHO -> new Echo(plot);
            case LEAK -> new Leak(plot);
            case STALL -> new Stall(plot);
            // The engine, the store and the banks' desk tell these.
            case FALSE_SEALS, TRICKLE, WRONG_BYTES -> new Deceit() {};
        };
    }

    @Override
    public boolean isCaughtUp() {
        return core.isCaughtUp();
    }

    @Override
    public Optional<String> objectionTo(String name, Specification job) {
        return core.objectionTo(name, job);
    }

    @Override
    public Answer offer(Proposal proposal, long nowMillis) {
        return core.offer(proposal, nowMillis);
    }

    @Override
    public Optional<Decision> decision(String name) {
        return core.decision(name);
    }

    @Override
    public Optional<String> registerTrouble() {
        return core.registerTrouble();
    }

    @Override
    public Storage storageOf(String name) {
        return core.storageOf(name);
    }

    @Override
    public Optional<String> describeDoubt(String name) {
        return core.describeDoubt(name);
    }

    @Override
    public boolean hasDatasetUnder(String root) {
        return core.hasDatasetUnder(root);
    }

    @Override
    public List<String> decidedNames(String prefix) {
        return core.decidedNames(prefix);
    }

    @Override
    public Optional<JobView> jobView(String jobId, boolean withIncidents) {
        return core.jobView(jobId, withIncidents);
    }

    @Override
    public Corrections.Standing standingOf(String jobId) {
        return core.standingOf(jobId);
    }

    @Override
    public Optional<JobChart> jobChart(String jobId) {
        return core.jobChart(jobId);
    }

    @Override
    public SiteView view() {
        return core.view();
    }

    @Override
    public Optional<EpochEnd> epochEnd() {
        return core.epochEnd();
    }

    @Override
    public PlanStanding planStanding() {
        return core.planStanding();
    }

    @Override
    public Set<String> takePeersAhead() {
        return core.takePeersAhead();
    }

    @Override
    public boolean release(String machine) {
        return core.release(machine);
    }

    @Override
    public void blobStored(ByteString digest) {
        core.blobStored(digest);
    }
}
