package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** A whole federation on one thread: real sites, and a fake of everything around them. */
final class World {
    /** @param tickMillis between two calls of {@code advance} on a site to which nothing happens */
    record Shape(int sites, int faults, int machines, Timing timing, int tickMillis) {
        static Shape of(int faults, int machines) {
            return new Shape(3 * faults + 1, faults, machines, Timing.DEFAULT, (int) SiteCore.TICK_MILLIS);
        }
    }

    private final Shape shape;
    private final Dice dice;
    private final Timeline timeline = new Timeline();
    private final Keys keys;
    private final Network network = new Network(this);
    private final Oracle oracle;
    private final Client client;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, List<Node>> nodesBySite = new HashMap<>();
    private final Map<Specification, FakeJob> jobs = new HashMap<>();
    /** What each drawn job reads after its first dataset. */
    List<FakeDataset> moreInputs = List.of();

    private final Map<ByteString, FakeDataset> datasets = new HashMap<>();

    /** Whether a seed gives its jobs stripes, and its liars the lies that need them. */
    boolean drawsStripes;

    /** Whether a seed's liars all hold its jobs up, and lie in the claims that standbys go by. */
    boolean drawsFalseClaims;

    /** Read by each site as it starts. */
    int foundingLevel = Levels.CURRENT.newest();

    QueueLimits queueLimits = QueueLimits.DEFAULT;

    /** Every seed then has three jobs, of which a site's memory holds one. */
    boolean hasLittleMemory;

    /** Four jobs of any priorities compete. */
    boolean drawsPriorities;

    /** Jobs have enough maps for long ranges, may write into folders, and may find their input invalid. */
    boolean drawsWideJobs;

    /** Read by each site as it starts. With none, every job that has ended rests whenever it can. */
    int recentJobs;

    /** Whether a reducer may throw when it is fed a wrong segment. */
    boolean garbageThrows;
    /** From an output's error to the partitions that it spoils: see {@link Output}. */
    LongUnaryOperator spoiledPartitions = error -> 1;

    /** The workload's files are said to be so many times their size, which is all that a standby knows of them. */
    int sizeFactor = 1;

    World(Shape shape, Dice dice) {
        this.shape = shape;
        this.dice = dice;
        keys = new Keys(shape.sites(), shape.faults());
        oracle = new Oracle(this);
        client = new Client(this);
        federation().sites().forEach(site -> addNode(site, site));
    }

    /** A second node with the site's key. Both then count as one Byzantine site. */
    Node addTwin(String site) {
        Node twin = addNode(site, site + "'");
        nodesOf(site).forEach(Node::turnByzantine);
        return twin;
    }

    void start() {
        nodes.forEach(Node::start);
    }

    void define(FakeJob job) {
        jobs.put(job.specification(), job);
    }

    void define(FakeDataset dataset) {
        datasets.put(dataset.manifestDigest(), dataset);
    }

    FakeDataset datasetOf(ByteString manifestDigest) {
        return datasets.get(manifestDigest);
    }

    FakeJob jobOf(Specification specification) {
        FakeJob job = jobs.get(specification);
        Violation.require(
                job != null, Violation.Promise.ONLY_WHAT_A_CLIENT_ASKED, "no client submitted %s", specification);
        return job;
    }

    List<Node> nodes() {
        return nodes;
    }

    List<Node> correctNodes() {
        return nodes.stream().filter(node -> !node.isByzantine()).toList();
    }

    List<Node> nodesOf(String site) {
        return nodesBySite.get(site);
    }

    Node node(String site) {
        return nodesOf(site).get(0);
    }

    List<String> byzantineSites() {
        return federation().sites().stream()
                .filter(site -> node(site).isByzantine())
                .toList();
    }

    String describe(Message message) {
        return new Describer(keys).describe(message);
    }

    Federation federation() {
        return keys.verifier().federation();
    }

    Shape shape() {
        return shape;
    }

    Timing timing() {
        return shape.timing();
    }

    int tickMillis() {
        return shape.tickMillis();
    }

    Dice dice() {
        return dice;
    }

    Timeline timeline() {
        return timeline;
    }

    Keys keys() {
        return keys;
    }

    Network network() {
        return network;
    }

    Oracle oracle() {
        return oracle;
    }

    Client client() {
        return client;
    }

    Node addNode(String site, String label) {
        Node node = new Node(this, nodes.size(), site, label, shape.machines());
        nodes.add(node);
        nodesBySite.computeIfAbsent(site, any -> new ArrayList<>()).add(node);
        return node;
    }
}
