package io.quorate.coordinator.store;

import io.quorate.coordinator.core.Threads;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.protocol.wire.WritePiece;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Performs the core's store commands on threads of its own, and answers each with one event, whatever the disk does. */
public final class StoreWorker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWorker.class);

    // Twice the parts that a peer copies at once.
    private static final int MAX_WAITING_CHECKS = 64;

    private final Store store;
    private final Consumer<StoreEvent> events;
    private final ManifestCache manifests;
    private final UploadGuard uploads = new UploadGuard(System::nanoTime);
    private final StoreCommands commands;
    // Apart, so that a job's checks never queue behind a long scrub. One writer keeps pieces in order.
    private final ExecutorService checking = pool("store-check", 4);
    private final ExecutorService vouching = pool("store-vouch", 4);

    private final ExecutorService writing = pool("store-write", 1);
    // A whole part is read back after its last piece, and a job's code or input must not wait for that.
    private final ExecutorService writingParts = pool("store-write-part", 1);
    private final Set<Long> transfersOfParts = ConcurrentHashMap.newKeySet();
    private final ExecutorService tidying = pool("store-scrub", 2);

    /** In turn, and not behind a scrub: the longer a deletion waits, the likelier it is to be withdrawn. */
    private final ExecutorService deleting = pool("store-delete", 1);

    /** One saves while the other lists, so that an acknowledgement waits for nothing else. */
    private final ExecutorService registering = pool("store-register", 2);

    /** Checks the parts that peers are reading. When it is behind, a part goes unchecked until the next scrub. */
    private final ExecutorService verifying = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_WAITING_CHECKS),
            Threads.essential("store-verify"),
            new ThreadPoolExecutor.DiscardPolicy());

    private final ScheduledExecutorService watching =
            Executors.newScheduledThreadPool(2, Threads.essential("store-replicas"));
    private final ReplicaWatch replicas;

    /** One for each site that asks, so that a peer's costly reads delay only its own. */
    private final Map<String, ExecutorService> reading = new ConcurrentHashMap<>();

    /** The consumer is called from several threads. The store stays the caller's to close. */
    public StoreWorker(Store store, HeapBudget heap, Consumer<StoreEvent> events) throws IOException {
        this.store = store;
        this.events = events;
        this.manifests = new ManifestCache(store.blobs(), heap.manifestBytes(), heap.boundManifestBytes());
        this.commands = new StoreCommands(store, manifests, uploads, verifying, this::reportBadCopy);
        this.replicas = new ReplicaWatch(store, events);
        Threads.repeat(watching, ReplicaWatch.TICK_MILLIS, ReplicaWatch.TICK_MILLIS, replicas::tick);
        Threads.repeat(watching, ReplicaWatch.TICK_MILLIS, ReplicaWatch.TICK_MILLIS, replicas::probeDataNodes);
        tidying.execute(this::deleteAbandonedDrafts);
    }

    /** Never blocks. The core bounds how many commands it has outstanding. */
    public void perform(StoreCommand command) {
        ExecutorService pool = switch (command.getKindCase()) {
            case CHECK_BLOB, CHECK_INPUT, WITHDRAW_DELETIONS, KIND_NOT_SET -> checking;
            case CHECK_PARTS -> vouching;
            case READ -> reading.computeIfAbsent(command.getRead().getPeer(), peer -> pool("store-read", 4));
            case WRITE -> {
                WritePiece piece = command.getWrite();
                if (piece.getItem().hasPart()) {
                    transfersOfParts.add(piece.getTransfer());
                }
                yield writerOf(piece.getTransfer());
            }
            case ABANDON -> writerOf(command.getAbandon());
            case READ_REGISTER_HEAD, LIST_DECISIONS, READ_DECISIONS, SAVE_DECISIONS -> registering;
            case SCRUB -> tidying;
            case PURGE, TIDY -> deleting;
        };
        Supplier<StoreEvent> work = commands.accept(command);
        try {
            pool.execute(() -> answer(command, work.get()));
        } catch (RejectedExecutionException closed) {
            LOG.debug("dropped a store command while shutting down");
        }
    }

    private ExecutorService writerOf(long transfer) {
        return transfersOfParts.contains(transfer) ? writingParts : writing;
    }

    private void answer(StoreCommand command, StoreEvent answer) {
        if (command.hasAbandon() || command.getWrite().getLast()) {
            transfersOfParts.remove(
                    command.hasAbandon()
                            ? command.getAbandon()
                            : command.getWrite().getTransfer());
        }
        if (answer.hasIntactParts()) {
            replicas.check((command.hasScrub() ? command.getScrub() : command.getCheckParts()).getJobId());
        }
        events.accept(answer);
    }

    @Override
    public void close() {
        List.of(checking, vouching, writing, writingParts, tidying, deleting, registering, verifying, watching)
                .forEach(ExecutorService::shutdownNow);
        reading.values().forEach(ExecutorService::shutdownNow);
    }

    Store store() {
        return store;
    }

    ManifestCache manifests() {
        return manifests;
    }

    UploadGuard uploads() {
        return uploads;
    }

    void reportBadCopy(String jobId) {
        events.accept(StoreEvent.newBuilder().setBadCopy(jobId).build());
    }

    static ExecutorService pool(String name, int threads) {
        return Executors.newFixedThreadPool(threads, Threads.essential(name));
    }

    static ExecutorService elasticPool(String name) {
        return Executors.newCachedThreadPool(Threads.essential(name));
    }

    private void deleteAbandonedDrafts() {
        try {
            store.deleteAbandonedDrafts();
        } catch (IOException | RuntimeException failure) {
            LOG.warn("could not delete old drafts from the store: {}", failure.toString());
        }
    }
}
