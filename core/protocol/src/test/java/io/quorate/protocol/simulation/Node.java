package io.quorate.protocol.simulation;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.register.Heap;
import io.quorate.protocol.register.Register;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.site.Site;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.Surveyed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The coordinator's shell around a real {@link Site}, with its journal, engine and store. Twins are two nodes. */
final class Node {
    private final World world;
    private final int index;
    private final String site;
    private final String label;
    private final FakeEngine engine;
    private final FakeStore store;
    private final PlainKeyExchange keyExchange = new PlainKeyExchange();
    private final Queue<Runnable> inbox = new ArrayDeque<>();

    private SortedMap<String, ByteString> journal;
    private final List<Message> signedInStep = new ArrayList<>();
    private SiteCore core;
    private Liar liar;
    private long clockOffsetMillis;
    private int life;
    private int engineConnection;
    private boolean engineAttached;
    private boolean busy;
    private boolean paused;
    private Runnable duringNextSync;

    /** Like the next, it is read at each start. */
    Levels release = Levels.CURRENT;

    boolean approvesNewestLevel;
    int epoch;

    /** How long the journal takes to sync. */
    int syncMillis = 2;
    /** It is a {@link NameInventor} towards peers that catch up. */
    boolean inventsNames;
    /** Real time spent in the core. It is only reported, and has no effect on the run. */
    long coreNanos;

    long longestTurnNanos;
    LongSupplier stopwatch = System::nanoTime;

    Node(World world, int index, String site, String label, int machines) {
        this.world = world;
        this.index = index;
        this.site = site;
        this.label = label;
        epoch = world.federation().epoch();
        engine = new FakeEngine(world, this, machines);
        store = new FakeStore(world, this);
        journal = new TreeMap<>(Register.firstJournal(world.federation(), site));
    }

    int index() {
        return index;
    }

    String site() {
        return site;
    }

    FakeEngine engine() {
        return engine;
    }

    FakeStore store() {
        return store;
    }

    /** Only while it {@link #isUp}. */
    SiteCore core() {
        return core;
    }

    boolean isUp() {
        return core != null;
    }

    /** What an operator waits for before taking down the next site. */
    boolean isReady() {
        return hasRestoredOutput() && core.view().getCustody().getNeedsInput().isEmpty();
    }

    /** Ready, or short only of input, which no site can get by itself. */
    boolean hasRestoredOutput() {
        return isCaughtUp() && core.view().getCustody().getRestoring().isEmpty();
    }

    /** All that its core knows is synced. */
    boolean isIdle() {
        return !busy;
    }

    boolean isCaughtUp() {
        return isUp() && core.isCaughtUp();
    }

    /** Whether a client that calls now is answered. */
    boolean isReachable() {
        return isCaughtUp() && !paused && !world.network().isCut(this);
    }

    /** From now on it counts among the f for good, and the oracle expects nothing of it. */
    Liar turnByzantine() {
        if (liar == null) {
            liar = new Liar(world, this);
        }
        return liar;
    }

    boolean isByzantine() {
        return liar != null;
    }

    void start() {
        if (isUp()) {
            return;
        }
        world.timeline().note(label, () -> "starts");
        clockOffsetMillis = world.dice().below(1_000_000) - world.timeline().nowMillis();
        // The archive reads the disk itself, so it sees a write only once that has arrived, and never one that a crash
        // lost.
        Recovered disk = new Recovered(journal);
        Recovered recovered =
                new Recovered(new TreeMap<>(Maps.filterKeys(journal, key -> !JournalKeys.isArchived(key))));
        Context context = new Context(
                        site,
                        world.dice().anyLong(),
                        world.keys().verifierOf(epoch),
                        this::sign,
                        world.timing(),
                        new Outbox(new Level(release, world.foundingLevel, approvesNewestLevel)),
                        disk)
                .with(keyExchange);
        world.oracle().starting(this);
        try {
            core = new Site(context, world.queueLimits, world.recentJobs, recovered, nowMillis());
        } catch (IllegalStateException refusal) {
            // What a liar signs with a site's own key can poison that site's journal. It then stays down.
            if (isByzantine()) {
                return;
            }
            throw refusal;
        }
        inThisLife(world.dice().below(world.tickMillis()), this::tick);
        inThisLife(world.dice().between(1, 30), this::attachEngine);
    }

    /** Whatever was not synced is lost. The engine runs on. */
    void crash() {
        world.timeline().note(label, () -> "crashes");
        core = null;
        life++;
        inbox.clear();
        signedInStep.clear();
        busy = false;
        paused = false;
        engineAttached = false;
        duringNextSync = null;
        store.dropTransfers();
    }

    /** Runs the fault at the worst moment: a write is under way, and nothing that follows from it is sent. */
    void duringNextSync(Runnable fault) {
        duringNextSync = fault;
    }

    void pause() {
        world.timeline().note(label, () -> "is paused");
        paused = isUp();
    }

    void resume() {
        paused = false;
        wake();
    }

    /** Over all of the coordinator's lives. */
    long curveOperations() {
        return keyExchange.operations;
    }

    int objectsInMemory() {
        return Heap.objectsKeptBy(core(), this, journal);
    }

    long bytesInMemory() {
        return Heap.bytesKeptBy(core(), this, journal);
    }

    long bytesInJournal() {
        return journal.entrySet().stream()
                .mapToLong(entry -> entry.getKey().length() + entry.getValue().size())
                .sum();
    }

    SortedMap<String, ByteString> copyOfJournal() {
        return new TreeMap<>(journal);
    }

    /** Only while it is down. */
    void replaceJournal(SortedMap<String, ByteString> entries) {
        world.timeline().note(label, () -> "gets a journal of " + entries.size() + " entries for " + journal.size());
        journal = new TreeMap<>(entries);
        world.oracle().lostDisk(this);
    }

    /** What {@code quorate site rebuild} does. Only while it is down. */
    void orderRebuild() {
        orderRebuild(false);
    }

    void orderRebuild(boolean acceptOldStores) {
        write(List.of(Register.rebuildOrder(world.federation(), site, new Recovered(journal), acceptOldStores)));
    }

    void attachEngine() {
        if (isUp() && !engineAttached) {
            engineAttached = true;
            int connection = engineConnection;
            // Commands that were decided before the core heard of this connection belong to the last one.
            submit(() -> {
                engineConnection = connection + 1;
                core.handle(new Event.EngineAttached(), nowMillis());
            });
            engine.announceMachines();
        }
    }

    void detachEngine() {
        if (engineAttached) {
            world.timeline().note(label, () -> "loses its engine");
            engineAttached = false;
            engineConnection++;
            deliver(new Event.EngineDetached("the connection broke"));
        }
    }

    void fromPeer(Event.FromPeer event) {
        if (liar != null && isUp()) {
            liar.received(event.from(), event.message());
        }
        deliver(event);
    }

    void fromEngine(EngineEvent event) {
        if (engineAttached) {
            world.timeline().note(label, () -> "engine: " + world.describe(event));
            deliver(new Event.FromEngine(event));
        }
    }

    void fromStore(StoreEvent event) {
        world.timeline().note(label, () -> "store: " + world.describe(event));
        deliver(new Event.FromStore(event));
    }

    /** An operator delivers the files again, and has them surveyed. */
    void refill(FakeDataset dataset) {
        store.deliver(dataset);
        fromEngine(EngineEvent.newBuilder()
                .setSurveyed(Surveyed.newBuilder().setRoot(dataset.root()).setManifestDigest(dataset.manifestDigest()))
                .build());
    }

    void upload(ByteString blob) {
        if (store.addBlob(blob)) {
            submit(() -> core.blobStored(blob));
        }
    }

    void offer(Proposal proposal) {
        submit(() -> {
            SiteCore.Answer answer = core.offer(proposal, nowMillis());
            world.timeline().note(label, () -> "is offered " + proposal.getName() + ": " + answer);
        });
    }

    /** Runs the action later, unless the coordinator has crashed by then. */
    void inThisLife(long delayMillis, Runnable action) {
        int thisLife = life;
        world.timeline().after(delayMillis, () -> {
            if (life == thisLife) {
                action.run();
            }
        });
    }

    long nowMillis() {
        return world.timeline().nowMillis() + clockOffsetMillis;
    }

    private Signed sign(Message message) {
        signedInStep.add(message);
        return world.keys().sign(site, message);
    }

    void deliver(Event event) {
        submit(() -> core.handle(event, nowMillis()));
    }

    private void submit(Runnable call) {
        if (isUp()) {
            inbox.add(call);
            wake();
        }
    }

    private void wake() {
        if (!busy && !paused && !inbox.isEmpty()) {
            busy = true;
            inThisLife(0, this::step);
        }
    }

    private void tick() {
        inThisLife(world.tickMillis(), this::tick);
        if (!busy && !paused) {
            busy = true;
            step();
        }
    }

    private void step() {
        long startNanos = stopwatch.getAsLong();
        for (Runnable call = inbox.poll(); call != null; call = inbox.poll()) {
            call.run();
        }
        Effects effects = core.advance(nowMillis());
        long turnNanos = stopwatch.getAsLong() - startNanos;
        coreNanos += turnNanos;
        longestTurnNanos = Math.max(longestTurnNanos, turnNanos);
        int connection = engineConnection;
        if (effects.journal().isEmpty()) {
            perform(effects, connection);
            finishStep();
            return;
        }
        if (duringNextSync != null) {
            inThisLife(world.dice().between(0, syncMillis), duringNextSync);
            duringNextSync = null;
        }
        inThisLife(syncMillis / 2, () -> write(effects.journal()));
        inThisLife(syncMillis, () -> {
            perform(effects, connection);
            finishStep();
        });
    }

    private void write(List<Effects.JournalChange> changes) {
        for (Effects.JournalChange change : changes) {
            if (change instanceof Effects.Put put) {
                journal.put(put.key(), put.value());
            } else if (change instanceof Effects.Erase erase) {
                journal.subMap(erase.prefix(), erase.prefix() + Character.MAX_VALUE)
                        .clear();
            }
        }
    }

    private void perform(Effects effects, int connection) {
        world.oracle().stepped(this, !effects.journal().isEmpty(), signedInStep);
        signedInStep.clear();
        for (Effects.Envelope envelope : effects.messages()) {
            if (liar != null) {
                liar.send(envelope.to(), envelope.message());
            } else {
                world.oracle().sent(this, envelope.to(), envelope.message());
                world.network()
                        .send(
                                this,
                                envelope.to(),
                                inventsNames ? NameInventor.addNames(envelope.message()) : envelope.message());
            }
        }
        for (EngineCommand command : effects.engine()) {
            if (engineAttached && connection == engineConnection) {
                world.timeline().note(label, () -> "to engine: " + world.describe(command));
                engine.perform(command);
            }
        }
        for (StoreCommand command : effects.store()) {
            world.timeline().note(label, () -> "to store: " + world.describe(command));
            store.perform(command);
        }
    }

    private void finishStep() {
        busy = false;
        wake();
    }

    @Override
    public String toString() {
        return label;
    }
}
