package io.quorate.client;

import io.grpc.Deadline;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** A site gives a name to the first seal that it signs for, and two of a bank's machines may deliver or close at the same moment. */
final class Races {
    /** Two machines that start together lose about one round in three to each other. */
    private static final int MOST_ROUNDS = 10;

    /** A few round trips. Each round's pause is drawn from so much more, so that one machine gets ahead. */
    private static final int PAUSE_MILLIS = 500;

    private Races() {}

    /**
     * After a round of a delivery has failed: what the sites have now, if another machine's seal or close has come in between.
     * Empty if the failure stands.
     */
    static Optional<Sealing.Standing> lostSince(
            Sealing.Standing before,
            List<Courier.Parcel> parcels,
            QuorateException failure,
            int round,
            Supplier<Sealing.Standing> look,
            Deadline deadline) {
        if (round >= MOST_ROUNDS
                || deadline.isExpired()
                || Thread.currentThread().isInterrupted()) {
            return Optional.empty();
        }
        try {
            Sealing.Standing now = look.get();
            // A site that has refused for a rival may be too slow for this look.
            boolean mayHaveUnseen = failure.kind() == QuorateException.Kind.REFUSED
                    && now.census().silentSites() > 0;
            if (now.close().isPresent() == before.close().isPresent()
                    && parcels.stream().map(Courier.Parcel::seal).noneMatch(seal -> {
                        Set<String> rivals = now.census().sitesWithARivalOf(seal);
                        return !before.census().sitesWithARivalOf(seal).containsAll(rivals)
                                || (mayHaveUnseen && !rivals.isEmpty());
                    })) {
                return Optional.empty();
            }
            Thread.sleep(ThreadLocalRandom.current().nextInt(round * PAUSE_MILLIS));
            return Optional.of(look.get());
        } catch (QuorateException unknown) {
            return Optional.empty();
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            return Optional.empty();
        }
    }
}
