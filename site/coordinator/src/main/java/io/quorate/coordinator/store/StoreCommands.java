package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Purge;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.store.Store;
import io.quorate.store.StorePaths;
import io.quorate.store.WrongBytesException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out one store command on the caller's thread. {@link ItemWriter} says which threads may write; the rest may come from any. */
final class StoreCommands {
    private static final Logger LOG = LoggerFactory.getLogger(StoreCommands.class);

    private final Store store;
    private final UploadGuard uploads;
    private final InputChecker inputChecker;
    private final ItemReader reader;
    private final ItemWriter writer;
    private final Tidying tidying;
    private final RegisterCommands register;

    /**
     * @param verifying checks a part while a peer reads it
     * @param onBadCopy hears the job's ID if that check fails
     */
    StoreCommands(
            Store store, ManifestCache manifests, UploadGuard uploads, Executor verifying, Consumer<String> onBadCopy) {
        this.store = store;
        this.uploads = uploads;
        this.tidying = new Tidying(store, uploads, System::nanoTime);
        this.register = new RegisterCommands(store);
        this.inputChecker = new InputChecker(store, manifests);
        this.reader = new ItemReader(store, manifests, verifying, onBadCopy);
        this.writer = new ItemWriter(store, manifests);
    }

    StoreEvent perform(StoreCommand command) {
        return accept(command).get();
    }

    /** Takes the commands as the core gives them, and never blocks. What it returns carries the command out. */
    Supplier<StoreEvent> accept(StoreCommand command) {
        if (command.hasWithdrawDeletions()) {
            uploads.withdrawOrders();
        }
        UploadGuard.Order order = uploads.order();
        return () -> answer(command, order).setId(command.getId()).build();
    }

    private StoreEvent.Builder answer(StoreCommand command, UploadGuard.Order order) {
        StoreEvent.Builder event = StoreEvent.newBuilder();
        try {
            if (needsOwnStore(command)) {
                requireOwnStore(command);
            }
            if (command.getScrub().getAfterGain() || command.getWrite().getLast()) {
                store.canary().renew();
            }
            return switch (command.getKindCase()) {
                case CHECK_BLOB -> {
                    uploads.touch(StorePaths.blob(command.getCheckBlob()));
                    yield event.setIntact(store.blobs().isIntact(command.getCheckBlob()));
                }
                case TIDY -> {
                    tidying.run(command.getTidy(), order);
                    yield event.setIntact(true);
                }
                case CHECK_INPUT -> event.setInputChecked(inputChecker.check(command.getCheckInput()));
                case SCRUB -> {
                    OutputScrub.Findings found = OutputScrub.run(store, command.getScrub());
                    yield event.setIntactParts(
                                    ByteString.copyFrom(found.intact().toByteArray()))
                            .setOfEarlierRelease(found.isOfAnEarlierRelease());
                }
                case CHECK_PARTS ->
                    event.setIntactParts(ByteString.copyFrom(OutputScrub.check(store.outputs(), command.getCheckParts())
                            .toByteArray()));
                case READ ->
                    reader.read(command.getRead()).map(event::setPiece).orElseGet(() -> event.setIntact(false));
                case WRITE -> event.setIntact(writer.write(command.getWrite()));
                case ABANDON -> {
                    writer.abandon(command.getAbandon());
                    yield event.setIntact(true);
                }
                case PURGE -> event.setIntact(purge(command.getPurge(), order));
                case WITHDRAW_DELETIONS -> event.setIntact(true);
                case READ_REGISTER_HEAD ->
                    store.decisions()
                            .readHead(command.getReadRegisterHead().getSkipUnreadable())
                            .map(event::setRegisterHead)
                            .orElseGet(() -> event.setIntact(false));
                case LIST_DECISIONS -> event.setStoredNames(register.list(command.getListDecisions()));
                case READ_DECISIONS -> event.setDecisions(register.read(command.getReadDecisions()));
                case SAVE_DECISIONS -> {
                    if (command.getSaveDecisions().hasHead()) {
                        store.owner().noteInheritedOutput();
                    }
                    register.save(command.getSaveDecisions());
                    if (command.getSaveDecisions().hasHead()) {
                        store.owner().mark(command.getFederationId(), command.getSite());
                    }
                    yield event.setIntact(true);
                }
                case KIND_NOT_SET -> throw new IllegalArgumentException("a store command has no kind");
            };
        } catch (IOException | RuntimeException | StackOverflowError | LinkageError failure) {
            // Hadoop's file systems report some faults unchecked, such as a host that cannot be resolved,
            // or a class that an add-on lacks.
            LOG.warn("the store failed at {}: {}", command.getKindCase(), failure.toString());
            return event.setError(failure.toString());
        }
    }

    /** Pieces are many. Of those that are written, only the first makes a file, and only the last gives it a name. */
    private static boolean needsOwnStore(StoreCommand command) {
        return command.hasWrite()
                ? command.getWrite().hasItem() || command.getWrite().getLast()
                : !(command.hasRead() || command.hasAbandon() || command.hasWithdrawDeletions());
    }

    private void requireOwnStore(StoreCommand command) throws IOException {
        try {
            store.owner().require(command.getFederationId(), command.getSite());
        } catch (IOException | RuntimeException refusal) {
            if (command.hasWrite()) {
                writer.abandon(command.getWrite().getTransfer());
            }
            throw refusal;
        }
    }

    /** False if the files may be needed again, so that the core must decide anew. */
    private boolean purge(Purge purge, UploadGuard.Order order) throws IOException {
        ByteString digest = purge.getManifestDigest();
        List<ByteString> doomed = new ArrayList<>(purge.getBaseUploadsList());
        if (purge.getDeleteUpload()) {
            doomed.add(0, digest);
        }
        for (ByteString upload : doomed) {
            if (!uploads.deleteIfIdle(
                    StorePaths.uploadRoot(upload),
                    order,
                    UploadGuard.BETWEEN_CALLS,
                    () -> store.inputs().deleteUpload(upload))) {
                return false;
            }
        }
        Set<ByteString> unused = new HashSet<>();
        try {
            forEachFileDigest(digest, unused::add);
            for (ByteString kept : purge.getKeptManifestsList()) {
                forEachFileDigest(kept, unused::remove);
            }
        } catch (WrongBytesException unreadable) {
            // Any index or repair may belong to a dataset that stays. Those that do not will become leftovers.
            return true;
        }
        for (ByteString file : unused) {
            if (!uploads.stands(order)) {
                // The core must hear that an upload is gone. The remaining indexes become leftovers.
                return purge.getDeleteUpload();
            }
            store.inputs().deleteIndexAndRepairs(file);
        }
        return true;
    }

    /** None for a manifest that this site never had, or lost: at worst an index is rebuilt, or left behind. */
    private void forEachFileDigest(ByteString manifestDigest, Consumer<ByteString> action) throws IOException {
        try {
            store.blobs().forEachFileDigest(manifestDigest, action);
        } catch (FileNotFoundException lost) {
            LOG.debug("a purge passes over a manifest: {}", lost.toString());
        }
    }
}
