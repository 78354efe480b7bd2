package io.quorate.coordinator.delivery;

import io.quorate.coordinator.core.CoreLoop;
import io.quorate.coordinator.core.Threads;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the files of nights that the register has removed, once no dataset needs them. Thread-safe. */
public final class NightSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(NightSweeper.class);

    private final Store store;
    private final NightNames names;
    private final Timing timing;
    private final Set<String> removed = ConcurrentHashMap.newKeySet();
    private long nextListingMillis = Long.MIN_VALUE;

    public NightSweeper(Store store, NightNames names, Timing timing) {
        this.store = store;
        this.names = names;
        this.timing = timing;
    }

    public void start() {
        Threads.repeat(
                Executors.newSingleThreadScheduledExecutor(Threads.isolated("night-sweeper")),
                0,
                2 * timing.heartbeatMillis(),
                () -> sweep(CoreLoop.nowMillis()));
    }

    /** Takes each command that the store is given. */
    public void note(StoreCommand command) {
        command.getSaveDecisions().getByNameMap().keySet().stream()
                .filter(name -> name.startsWith(Names.NIGHT_REMOVAL))
                .forEach(name -> removed.add(Names.subjectOf(name)));
    }

    /** The listing finds what a restart has interrupted, a backup has brought back, or a receiver has written late. */
    void sweep(long nowMillis) {
        try {
            if (nowMillis >= nextListingMillis) {
                store.seals().nights().stream().filter(names::isRemoved).forEach(removed::add);
                nextListingMillis = nowMillis + timing.scrubMillis();
            }
            for (String night : List.copyOf(removed)) {
                if (names.isRemoved(night) && !names.hasDataset(night)) {
                    store.requireOwn();
                    store.seals().deleteNight(night, this::mayHaveBeenSettled);
                    removed.remove(night);
                    LOG.info("deleted the sealed files of night {}, which is removed", night);
                }
            }
        } catch (IOException | CompletionException failure) {
            LOG.debug("could not sweep the removed nights: {}", failure.toString());
        }
    }

    private boolean mayHaveBeenSettled(BankSeal seal) {
        return seal.content().getIsCorrection()
                || names.closeOf(seal.content().getNight(), seal.content().getBank())
                        .filter(close -> !close.leftOut().contains(seal.digest()))
                        .isPresent();
    }
}
