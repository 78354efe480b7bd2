package io.quorate.check.judge;

import com.google.gson.JsonObject;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Metered;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Event.Stretch;
import io.quorate.check.record.Event.Tap;
import io.quorate.check.record.Event.Traffic;
import java.util.List;

/** What crosses the links, in amount and in kind. Only idle heartbeats are taken off the links' own count. */
final class TrafficRules {
    private static final long FLOOR_BYTES = 256_000;
    private static final long FLOOR_BYTES_PER_TASK = 1_000;

    private TrafficRules() {}

    static void bounded(History history, Verdict verdict) {
        for (Metered metered : history.all(Metered.class)) {
            long bound = bound(history, metered.id());
            verdict.expect(netBytes(metered) > 0, () -> "the links counted nothing, so they show nothing: " + metered);
            verdict.expect(
                    netBytes(metered) <= bound,
                    () -> "%s sent %,d bytes, and may send %,d: %s"
                            .formatted(metered.id(), netBytes(metered), bound, metered));
        }
        for (Traffic traffic : history.all(Traffic.class)) {
            long bound = boundUnderLoad(history, traffic);
            long bytes = netBytes(history, traffic);
            verdict.expect(
                    bytes <= bound,
                    () -> "under load the jobs sent %,d bytes together, and may send %,d".formatted(bytes, bound));
        }
    }

    static void noLeak(History history, Verdict verdict) {
        for (Tap tap : history.all(Tap.class)) {
            verdict.expect(tap.messages() > 0, () -> "the tap of " + tap.site() + " is empty, so it shows nothing");
            verdict.expect(tap.sightings().isEmpty(), () -> tap.site() + " received the marker, at " + tap.sightings());
        }
    }

    static long netBytes(Metered metered) {
        return metered.linkBytes() - (long) (metered.idleBytesPerSecond() * metered.millis() / 1000);
    }

    static long netBytes(History history, Traffic traffic) {
        long bytes = traffic.linkBytes();
        long millis = traffic.endMillis() - traffic.startMillis();
        for (Stretch stretch : exempt(history, traffic)) {
            bytes -= stretch.exemptBytes();
            millis -= stretch.endMillis() - stretch.startMillis();
        }
        return bytes - (long) (traffic.idleBytesPerSecond() * millis / 1000);
    }

    static List<Stretch> exempt(History history, Traffic traffic) {
        return history.stretches.stream()
                .filter(stretch -> stretch.exemptBytes() > 0 && stretch.startMillis() < traffic.endMillis())
                .toList();
    }

    /** A job that began and ended inside a stretch whose bytes are left out adds nothing to the bound either. */
    static long boundUnderLoad(History history, Traffic traffic) {
        long bound = 0;
        for (var job : history.jobs.entrySet()) {
            long startMillis = job.getValue().get(0).startMillis();
            long endMillis = job.getValue().stream()
                    .filter(call -> call.outcome().isPresent())
                    .mapToLong(Call::endMillis)
                    .min()
                    .orElse(Long.MAX_VALUE);
            boolean exempt = history.stretches.stream()
                    .anyMatch(stretch -> stretch.exemptBytes() > 0
                            && stretch.startMillis() <= startMillis
                            && endMillis <= stretch.endMillis());
            if (startMillis >= traffic.startMillis() && startMillis <= traffic.endMillis() && !exempt) {
                bound += bound(history, job.getKey());
            }
        }
        return bound;
    }

    /** The checker's own count where it has one, and otherwise what f+1 sites signed. */
    static long intermediateBytes(History history, String id) {
        return history.receiptOf(id)
                .map(receipt -> history.asked(receipt)
                        .map(Specification::pairBytes)
                        .filter(bytes -> bytes > 0)
                        .orElse(receipt.intermediateBytes()))
                .orElse(0L);
    }

    static long floor(History history, String id) {
        long tasks = history.receiptOf(id).map(Receipt::tasks).orElseGet(() -> reportedTasks(history.jobs.get(id)));
        return FLOOR_BYTES + FLOOR_BYTES_PER_TASK * tasks;
    }

    private static long bound(History history, String id) {
        return Math.max(intermediateBytes(history, id) / 100, floor(history, id));
    }

    private static long reportedTasks(List<Call> calls) {
        return calls.stream()
                .map(Call::reply)
                .filter(reply -> reply != null && reply.has("maps"))
                .mapToLong(reply -> total(reply, "maps") + total(reply, "reduces"))
                .max()
                .orElse(0);
    }

    private static long total(JsonObject status, String kind) {
        return status.getAsJsonObject(kind).get("total").getAsLong();
    }
}
