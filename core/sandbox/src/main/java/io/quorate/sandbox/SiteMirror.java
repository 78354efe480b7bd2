package io.quorate.sandbox;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Keeps the {@link StandIn}s of one sandbox in step with the site's sockets, locks and names. Thread-safe. */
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

    private record Site(SiteSockets sockets, List<StandIn.LockedFile> locks) {
        static Site now() throws IOException {
            return new Site(SiteSockets.ofThisHost(), SiteLocks.read());
        }
    }

    private final Keeper keeper;
    private final ConfinedProcess.Services shown;
    private final List<StandIn> lasting;

    /** @param lasting those that are needed whatever the site does */
    SiteMirror(Keeper keeper, ConfinedProcess.Services shown, List<StandIn> lasting) throws IOException {
        this.keeper = keeper;
        this.shown = shown;
        this.lasting = lasting;
        update(Site.now());
        OPEN.add(this);
    }

    /** A sandbox that falls behind loses its keeper, so that its task's outcome does not count. */
    private static void updateAll() {
        List<SiteMirror> mirrors = List.copyOf(OPEN);
        if (mirrors.isEmpty()) {
            return;
        }
        try {
            Site site = Site.now();
            for (SiteMirror mirror : mirrors) {
                try {
                    mirror.update(site);
                } catch (IOException e) {
                    mirror.keeper.close();
                }
            }
        } catch (IOException | RuntimeException e) {
            mirrors.forEach(mirror -> mirror.keeper.close());
        }
    }

    private void update(Site site) throws IOException {
        Set<StandIn> wanted = new LinkedHashSet<>(lasting);
        wanted.addAll(shown.overlays().snapshot().changedNames());
        wanted.addAll(site.sockets().abstractOnes());
        site.sockets().files().stream()
                .filter(socket -> socket.isTemporary()
                        || (isReplaced(socket.file()) && !shown.sockets().putsBack(socket)))
                .forEach(wanted::add);
        site.locks().stream().filter(locked -> isReplaced(locked.file())).forEach(wanted::add);
        keeper.keep(wanted);
    }

    /** In a shared folder a task meets the site's own files, though it may lie in an overlay. */
    private boolean isReplaced(Path file) {
        return shown.overlays().replaces(file) && shown.shared().stream().noneMatch(file::startsWith);
    }

    @Override
    public void close() {
        OPEN.remove(this);
    }
}
