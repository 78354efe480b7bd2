package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoredItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Knows which blobs are verified on this site's disk, and fetches from peers those that are needed and are not. */
final class BlobKeeper {
    /** For one request. A job may name thousands of blobs that were never uploaded, and each costs a store call and a search. */
    private static final int MAX_SOUGHT_AT_ONCE = 64;

    /** About 60 MB, and as many as the jobs in a full queue can name. A blob that is forgotten is checked again. */
    private static final int MAX_KNOWN = 1 << 17;

    private final CustodyContext site;
    private final Fetcher fetcher;

    /** The one that was used longest ago comes first. */
    private final Map<ByteString, Blob> blobs = new LinkedHashMap<>(16, 0.75f, true);

    BlobKeeper(CustodyContext site, Fetcher fetcher) {
        this.site = site;
        this.fetcher = fetcher;
    }

    /** A missing blob is sought for as long as someone keeps asking for it. */
    boolean require(List<ByteString> digests) {
        int missing = 0;
        for (int index = 0; index < digests.size() && missing < MAX_SOUGHT_AT_ONCE; index++) {
            ByteString digest = digests.get(index);
            missing += digest.size() == Digests.BYTES && blobOf(digest).require() ? 0 : 1;
        }
        return missing == 0;
    }

    /** Also calls back if the store fails, since no fetch could then end the wait. */
    void whenPresent(ByteString digest, Runnable then) {
        Blob blob = blobOf(digest);
        if (blob.require()) {
            then.run();
        } else {
            blob.waiting.add(then);
        }
    }

    void stored(ByteString digest) {
        blobOf(digest).found();
    }

    /** Something that needed the blob has failed. */
    void suspect(ByteString digest) {
        blobOf(digest).check();
    }

    /** The store may delete any but these, so what was known of the others must not be believed later. */
    void forgetIdle(Set<ByteString> kept) {
        blobs.values().removeIf(blob -> !kept.contains(blob.digest) && blob.isIdle());
    }

    private Blob blobOf(ByteString digest) {
        if (blobs.size() >= MAX_KNOWN && !blobs.containsKey(digest)) {
            blobs.values().stream()
                    .filter(blob -> blob.waiting.isEmpty())
                    .findFirst()
                    .ifPresent(Blob::forget);
        }
        return blobs.computeIfAbsent(digest, Blob::new);
    }

    private final class Blob {
        private final ByteString digest;
        private final List<Runnable> waiting = new ArrayList<>();
        private final TimerQueue.Timer seeking = site.timers().timer(this::fetch);
        private final Backoff retries = site.retries();
        private Optional<Fetcher.Errand> errand = Optional.empty();
        private boolean present;
        private boolean checking;
        private long timesFound;
        private long foundMillis;
        private long requiredMillis;
        private int round;

        Blob(ByteString digest) {
            this.digest = digest;
        }

        boolean isIdle() {
            return waiting.isEmpty()
                    && !checking
                    && !seeking.isSet()
                    && errand.isEmpty()
                    && site.nowMillis() - Math.max(requiredMillis, foundMillis)
                            >= site.timing().scrubMillis();
        }

        boolean require() {
            requiredMillis = site.nowMillis();
            // A blob can rot or be deleted, and the engine cannot say so, so one that is in use is read now and then.
            if (present ? requiredMillis - foundMillis >= site.allowances(2) : !seeking.isSet() && errand.isEmpty()) {
                check();
            }
            return present;
        }

        void check() {
            if (checking) {
                return;
            }
            checking = true;
            long timesFoundBefore = timesFound;
            site.call(StoreCommand.newBuilder().setCheckBlob(digest), event -> {
                checking = false;
                if (event.getIntact()) {
                    found();
                } else if (timesFound == timesFoundBefore && errand.isEmpty()) {
                    present = false;
                    // The client's own upload is probably under way.
                    seeking.within(round == 0 ? site.timing().heartbeatMillis() : retries.nextMillis());
                }
                if (event.hasError()) {
                    endWaits();
                }
            });
        }

        private void fetch() {
            if (waiting.isEmpty() && site.nowMillis() - requiredMillis > site.allowances(8)) {
                round = 0;
                retries.reset();
                return;
            }
            List<String> sources = new ArrayList<>(site.peers());
            Collections.rotate(sources, digest.byteAt(0) + round);
            Transfer.Want want = new Transfer.Want(
                    Fetch.newBuilder().setBlob(digest).build(),
                    StoredItem.newBuilder().setBlob(digest).build(),
                    OptionalLong.empty(),
                    Optional.empty(),
                    sources,
                    round++);
            errand = Optional.of(fetcher.fetch(want, outcome -> {
                errand = Optional.empty();
                if (outcome == Fetcher.Outcome.STORED) {
                    found();
                } else {
                    check();
                }
            }));
        }

        void forget() {
            blobs.remove(digest);
            seeking.cancel();
            errand.ifPresent(Fetcher.Errand::cancel);
        }

        void found() {
            present = true;
            timesFound++;
            foundMillis = site.nowMillis();
            round = 0;
            retries.reset();
            seeking.cancel();
            errand.ifPresent(Fetcher.Errand::cancel);
            errand = Optional.empty();
            endWaits();
        }

        private void endWaits() {
            List<Runnable> ready = List.copyOf(waiting);
            waiting.clear();
            ready.forEach(Runnable::run);
        }
    }
}
