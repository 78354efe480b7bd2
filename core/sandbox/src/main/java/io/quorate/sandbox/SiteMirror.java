package io.quorate.sandbox;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Keeps the {@link StandIn}s of one sandbox in step with the site's abstract sockets and locks. Thread-safe. */
final class SiteMirror implements Closeable {
    /** Reading the table of locks holds up all locking on the machine, so one look serves all sandboxes. */
    private static final long LOOK_SECONDS = 1;

    private static final Set<SiteMirror> OPEN = ConcurrentHashMap.newKeySet();

    static {
        Future<?> unused = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                        .setNameFormat("site-mirror")
                        .setDaemon(true)
                        .build())
                .scheduleWithFixedDelay(SiteMirror::updateAll, LOOK_SECONDS, LOOK_SECONDS, TimeUnit.SECONDS);
    }

    private final Keeper keeper;
    private final List<Path> overlaid;
    private final List<Path> shared;
    private Set<StandIn> placed = Set.of();

    /** @param shared folders in which a task meets the site's own locks, though they may lie in an overlay */
    SiteMirror(Keeper keeper, List<Path> overlaid, List<Path> shared) throws IOException {
        this.keeper = keeper;
        this.overlaid = overlaid;
        this.shared = shared;
        update(ofThisHost());
        OPEN.add(this);
    }

    private static Set<StandIn> ofThisHost() throws IOException {
        Set<StandIn> all = new HashSet<>(SiteSockets.abstractOnes());
        all.addAll(SiteLocks.read());
        return all;
    }

    /** A sandbox that falls behind loses its keeper, so that its task's outcome does not count. */
    private static void updateAll() {
        List<SiteMirror> mirrors = List.copyOf(OPEN);
        try {
            Set<StandIn> all = mirrors.isEmpty() ? Set.of() : ofThisHost();
            for (SiteMirror mirror : mirrors) {
                try {
                    mirror.update(all);
                } catch (IOException e) {
                    mirror.keeper.close();
                }
            }
        } catch (IOException | RuntimeException e) {
            mirrors.forEach(mirror -> mirror.keeper.close());
        }
    }

    private synchronized void update(Set<StandIn> all) throws IOException {
        Set<StandIn> wanted = Set.copyOf(Sets.filter(all, this::isNeeded));
        for (StandIn gone : Sets.difference(placed, wanted)) {
            keeper.request("release", gone);
        }
        for (StandIn added : Sets.difference(wanted, placed)) {
            added.placeWith(keeper);
        }
        placed = wanted;
    }

    private boolean isNeeded(StandIn standIn) {
        return !(standIn instanceof StandIn.HeldLock lock)
                || (overlaid.stream().anyMatch(lock.file()::startsWith)
                        && shared.stream().noneMatch(lock.file()::startsWith));
    }

    @Override
    public void close() {
        OPEN.remove(this);
    }
}
