package io.quorate.engine.spark;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.OutputId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes the outputs on a machine that nobody will read, and the folders of executors that have ended there. Thread-safe. */
final class ScratchSweeper {
    private static final Logger LOG = LoggerFactory.getLogger(ScratchSweeper.class);

    /** Ten seconds. A sweep comes sooner only if the driver has dropped outputs. */
    private static final int HEARTBEATS_PER_SWEEP = 20;

    /** A job that follows its preparation at once would share its core and disk with the writing. So that waits for 20 s without work. */
    private static final int QUIET_HEARTBEATS_BEFORE_KEEPING = 40;

    /** Two minutes, at a site that is never quiet. */
    private static final int MOST_HEARTBEATS_BEFORE_KEEPING = 240;

    /** A slow disk takes this in two seconds, so it need not wait. */
    private static final long LITTLE_BYTES = 128 << 20;

    private final ExecutorFolders folders;
    private final ExchangeFolders exchangeFolders;
    private Future<?> keeping = CompletableFuture.completedFuture(null);
    private final ExecutorAgent.Services services;
    private Future<?> sweep = CompletableFuture.completedFuture(null);
    private int heartbeats;
    private int quietHeartbeats;

    /** For which prepared outputs have waited to be written, or -1 if none do. */
    private int waitedHeartbeats = -1;

    private int sweptObsolescence;

    ScratchSweeper(ExecutorFolders folders, ExchangeFolders exchangeFolders, ExecutorAgent.Services services) {
        this.exchangeFolders = exchangeFolders;
        this.folders = folders;
        this.services = services;
    }

    /** To be called with the answer to each heartbeat. It never waits for a disk, lest the machine seem silent. */
    synchronized void heard(int obsolescence, boolean siteHasWork) {
        quietHeartbeats = siteHasWork ? 0 : Math.min(quietHeartbeats + 1, QUIET_HEARTBEATS_BEFORE_KEEPING);
        waitedHeartbeats += waitedHeartbeats < 0 ? 0 : 1;
        if ((++heartbeats >= HEARTBEATS_PER_SWEEP || obsolescence != sweptObsolescence) && sweep.isDone()) {
            heartbeats = 0;
            sweptObsolescence = obsolescence;
            sweep = CompletableFuture.runAsync(this::sweep, services.threads());
        }
    }

    private void sweep() {
        folders.orphans().forEach(ExecutorFolders::delete);
        exchangeFolders.sweep();
        List<OutputId> held = services.exchange().outputs().stream()
                .filter(output -> Assignment.runOf(output) >= 0)
                .toList();
        try {
            if (!held.isEmpty() && services.ask(new Messages.OutputsHeld(held)) instanceof Messages.Verdict verdict) {
                services.exchange().delete(Set.copyOf(verdict.obsolete())::contains);
                keep(verdict.prepared());
                Set<OutputId> judged = Set.copyOf(held);
                services.exchange()
                        .retire(output ->
                                judged.contains(output) && !verdict.openOwners().contains(output.owner()));
            }
        } catch (IOException e) {
            LOG.debug("Obsolete outputs stay until the next sweep", e);
        }
    }

    /** They need no label, since the driver's list says what they are. What is left out or fails comes up at a later sweep. */
    private void keep(List<OutputId> prepared) {
        Set<OutputId> unwritten = unwrittenOf(Set.copyOf(prepared));
        if (keeping.isDone()
                && isTimeToKeep(
                        !unwritten.isEmpty(), services.exchange().usage().memoryBytes())) {
            keeping = services.exchange().keep(Maps.toMap(unwritten, output -> ByteString.EMPTY));
        }
    }

    /** The records that these maps have set aside follow once the outputs are written. */
    private Set<OutputId> unwrittenOf(Set<OutputId> prepared) {
        Set<OutputId> written = services.exchange().kept().keySet();
        return written.containsAll(prepared)
                ? services.exchange().outputs().stream()
                        .filter(output -> Assignment.runOf(output) < 0 && !written.contains(output))
                        .filter(records -> prepared.contains(SetAsideRange.outputBeside(records)))
                        .collect(Collectors.toSet())
                : Sets.difference(prepared, written);
    }

    private synchronized boolean isTimeToKeep(boolean hasUnwritten, long memoryBytes) {
        boolean isTime = hasUnwritten
                && (memoryBytes < LITTLE_BYTES
                        || quietHeartbeats == QUIET_HEARTBEATS_BEFORE_KEEPING
                        || waitedHeartbeats >= MOST_HEARTBEATS_BEFORE_KEEPING);
        waitedHeartbeats = hasUnwritten && !isTime ? Math.max(0, waitedHeartbeats) : -1;
        return isTime;
    }
}
