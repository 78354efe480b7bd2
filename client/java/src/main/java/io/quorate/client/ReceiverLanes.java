package io.quorate.client;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.transport.wire.Receivers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Connections to one site's receivers. Each carries one call at a time, since a connection's window, and not a call's, bounds
 * what is under way. Only the calls for small files share one. Calls go round the receivers, and pass over one that has failed lately. Thread-safe.
 */
final class ReceiverLanes implements AutoCloseable {
    /** A machine that is down costs one failed call in this time. */
    private static final Duration PASSED_OVER = Duration.ofMinutes(1);

    /** More than a site's courier uses at once. */
    private static final int MAX_IDLE = 16;

    /** A liar could name ever new ones. */
    private static final int MAX_REMEMBERED = 1_024;

    /** The shared connection then moves on, so that a bank's small files spread over the machines. */
    private static final int CALLS_OF_A_SHARED_LANE = 512;

    /** The default instance stands for the site's own address. */
    private record Lane(Receivers.Receiver receiver, ManagedChannel channel) {}

    private final SiteConnection site;
    private final Function<Receivers.Receiver, ManagedChannel> dial;
    private final Deque<Lane> idle = new ArrayDeque<>();
    private final Map<Receivers.Receiver, Deadline> failed = new HashMap<>();
    private final Multiset<Lane> sharers = HashMultiset.create();
    private Optional<Lane> shared = Optional.empty();
    private int sharedCalls;
    private int turn;
    private boolean isClosed;

    ReceiverLanes(SiteConnection site, Function<Receivers.Receiver, ManagedChannel> dial) {
        this.site = site;
        this.dial = dial;
    }

    /** @param isBrief whether the call is too short to be worth a new connection, if one is idle */
    <T> T call(Receivers offered, boolean isBrief, Function<ManagedChannel, T> call) {
        Lane lane = take(offered, isBrief);
        try {
            T answer = call.apply(lane.channel());
            giveBack(lane);
            return answer;
        } catch (RuntimeException failure) {
            lane.channel().shutdownNow();
            if (failure instanceof StatusRuntimeException) {
                passOver(lane.receiver());
            }
            throw failure;
        }
    }

    /** For a call that carries too little to fill a window. */
    <T> T callShared(Receivers offered, Function<ManagedChannel, T> call) {
        Lane lane = join(offered);
        try {
            return call.apply(lane.channel());
        } catch (StatusRuntimeException failure) {
            if (failure.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED) {
                passOver(lane.receiver());
                retire(lane);
            }
            throw failure;
        } finally {
            leave(lane);
        }
    }

    private synchronized Lane join(Receivers offered) {
        if (shared.isEmpty()) {
            shared = Optional.of(take(offered, false));
            sharedCalls = 0;
        }
        Lane lane = shared.get();
        sharers.add(lane);
        if (++sharedCalls >= CALLS_OF_A_SHARED_LANE && offered.getReceiversCount() > 1) {
            retire(lane);
        }
        return lane;
    }

    private synchronized void retire(Lane lane) {
        shared = shared.filter(current -> !current.equals(lane));
    }

    private synchronized void leave(Lane lane) {
        sharers.remove(lane);
        if (!sharers.contains(lane) && (isClosed || !shared.equals(Optional.of(lane)))) {
            lane.channel().shutdownNow();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        shared.ifPresent(lane -> lane.channel().shutdownNow());
        idle.forEach(lane -> lane.channel().shutdownNow());
        idle.clear();
    }

    private synchronized Lane take(Receivers offered, boolean isBrief) {
        SiteConnection.requireStillWanted();
        failed.values().removeIf(Deadline::isExpired);
        Receivers.Receiver next = choose(offered.getReceiversList());
        Optional<Lane> open = idle.stream()
                .filter(lane -> lane.receiver().equals(next) || (isBrief && !failed.containsKey(lane.receiver())))
                .findFirst();
        open.ifPresent(idle::remove);
        return open.orElseGet(() ->
                new Lane(next, offered.getReceiversCount() == 0 ? site.dial().get() : dial.apply(next)));
    }

    private Receivers.Receiver choose(List<Receivers.Receiver> offered) {
        List<Receivers.Receiver> sound =
                offered.stream().filter(each -> !failed.containsKey(each)).toList();
        return sound.isEmpty()
                ? offered.stream()
                        .min(Comparator.comparing(failed::get))
                        .orElse(Receivers.Receiver.getDefaultInstance())
                : sound.get(Math.floorMod(turn++, sound.size()));
    }

    private synchronized void giveBack(Lane lane) {
        idle.addFirst(lane);
        if (isClosed || idle.size() > MAX_IDLE) {
            idle.removeLast().channel().shutdownNow();
        }
    }

    private synchronized void passOver(Receivers.Receiver receiver) {
        if (failed.size() < MAX_REMEMBERED || failed.containsKey(receiver)) {
            failed.put(receiver, Patience.after(PASSED_OVER));
        }
    }
}
