package io.quorate.client;

import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.Dialer;
import io.quorate.transport.EpochPages;
import io.quorate.transport.FederationFile;
import io.quorate.transport.wire.EpochServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Takes a client from the sites of its federation's file to those of the present epoch, on proof. Thread-safe. */
final class EpochFollower {
    /** A site that has claimed a later epoch and not proven it is left alone for so long. */
    private static final Duration REST = Duration.ofSeconds(5);

    private final Dialer dialer;
    private final Optional<Path> home;
    private final Map<String, Integer> claims = new ConcurrentHashMap<>();
    private final Map<String, Deadline> resting = new ConcurrentHashMap<>();
    private volatile FederationFile file;

    /** @param home where the newer file is saved */
    EpochFollower(FederationFile file, Dialer dialer, Optional<Path> home) {
        this.file = file;
        this.dialer = dialer;
        this.home = home;
    }

    FederationFile file() {
        return file;
    }

    ManagedChannel dial(String site) {
        FederationFile now = file;
        if (!now.federation().siteKeys().containsKey(site)) {
            throw QuorateException.sitesChanged();
        }
        return dialer.toSite(now.site(site), epoch -> claims.put(site, epoch));
    }

    /** Blocks only if the site's last answer has named a later epoch. */
    void heed(SiteConnection site) {
        FederationFile reached = file;
        int claimed = claims.getOrDefault(site.name(), 0);
        if (claimed <= reached.federation().epoch()
                || (resting.containsKey(site.name())
                        && !resting.get(site.name()).isExpired())) {
            return;
        }
        Optional<FederationFile> next = Optional.of(reached);
        while (next.isPresent() && reached.federation().epoch() < claimed) {
            next = after(reached, site);
            reached = next.orElse(reached);
        }
        if (next.isEmpty()) {
            resting.put(site.name(), Patience.after(REST));
        }
        take(reached);
    }

    private static Optional<FederationFile> after(FederationFile file, SiteConnection site) {
        try {
            return EpochPages.follow(
                    file,
                    request -> EpochServiceGrpc.newBlockingStub(site.channel())
                            .withDeadline(Patience.after(site.patience().answer()))
                            .showEpochEnd(request));
        } catch (StatusRuntimeException trouble) {
            return Optional.empty();
        }
    }

    private synchronized void take(FederationFile reached) {
        if (reached.federation().epoch() > file.federation().epoch()) {
            home.ifPresent(folder -> save(reached, folder));
            file = reached;
        }
    }

    /** A home that cannot be written, or is busy, costs the next client the same few calls. */
    @SuppressWarnings("try")
    private static void save(FederationFile reached, Path home) {
        Path path = home.resolve(FederationFile.NAME);
        try (FolderLock lock = FolderLock.takeAmongUsers(home, Patience.after(Duration.ofSeconds(2)))) {
            FederationFile saved = FederationFile.read(path);
            int epoch = saved.federation().epoch();
            saved.following(reached)
                    .filter(next -> next.federation().epoch() > epoch)
                    .ifPresent(next -> {
                        // An acknowledgement of that time may bear the signatures of sites that have left.
                        saved.write(home.resolve("epochs/" + epoch).resolve(FederationFile.NAME));
                        next.write(path);
                    });
        } catch (IOException | ConfigurationException | QuorateException unsaved) {
            // The client goes on with the file in its memory.
        }
    }
}
