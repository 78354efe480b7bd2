package io.quorate.check.judge;

import com.google.common.base.Splitter;
import io.quorate.check.record.Event;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.End;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Metered;
import io.quorate.check.record.Event.Order;
import io.quorate.check.record.Event.Stretch;
import io.quorate.check.record.Event.Struck;
import io.quorate.check.record.Event.Tap;
import io.quorate.check.record.Event.Traffic;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The verdicts on one record. They follow from the record alone, so it can be judged again anywhere. */
public final class Judgement {
    private static final int VIOLATIONS_SHOWN = 8;

    private final History history;
    private final Map<Promise, Verdict> verdicts = new EnumMap<>(Promise.class);

    public Judgement(List<Event> events) {
        history = new History(events);
        for (Promise promise : Promise.values()) {
            if (history.all(promise.shownBy()).isEmpty()) {
                continue;
            }
            Verdict verdict = new Verdict();
            rule(promise).accept(history, verdict);
            verdicts.put(promise, verdict);
        }
    }

    private static BiConsumer<History, Verdict> rule(Promise promise) {
        return switch (promise) {
            case VOTED -> ResultRules::voted;
            case RIGHT_BYTES -> ResultRules::rightBytes;
            case COMPLETES -> ProgressRules::completes;
            case STALLS -> ProgressRules::stalls;
            case SAVED -> ResultRules::saved;
            case ONE_RESULT -> IdentityRules::oneResult;
            case TRAFFIC -> TrafficRules::bounded;
            case NO_LEAK -> TrafficRules::noLeak;
            case RECOVERS -> ProgressRules::recovers;
            case COMMAND_LINE -> ProgressRules::commandLine;
            case DATASETS -> HousekeepingRules::datasets;
            case REMOVED -> HousekeepingRules::removed;
            case QUEUE -> HousekeepingRules::queue;
            case REMEMBERED -> MemoryRules::remembered;
            case AUTHORISED -> MemberRules::authorised;
            case SET_ASIDE -> DrillRules::setAside;
            case RANGES -> DrillRules::ranges;
            case PREPARED -> DrillRules::prepared;
            case PRIORITY -> DrillRules::priority;
            case FOLDERS -> FolderRules::proven;
            case CONFINED -> FolderRules::confined;
            case INPUTS -> DrillRules::inputs;
            case QUERIES -> DrillRules::queries;
            case REBUILT -> DrillRules::rebuilt;
            case SEALED -> SealRules::sealed;
            case CHANGED -> ChangeRules::changed;
            case OUTLIVED -> ChangeRules::outlived;
            case UPGRADED -> ChangeRules::upgraded;
        };
    }

    public Verdict on(Promise promise) {
        return verdicts.getOrDefault(promise, new Verdict());
    }

    public boolean isBroken() {
        return verdicts.values().stream()
                .anyMatch(verdict -> !verdict.violations().isEmpty());
    }

    public boolean leavesUntested() {
        return verdicts.values().stream().anyMatch(verdict -> verdict.tests() == 0);
    }

    /** False if the run was cut short, when jobs that were still running look as if they hung. */
    public boolean isWhole() {
        return !history.all(End.class).isEmpty();
    }

    public Map<String, Long> counts() {
        Map<String, Long> counts = new LinkedHashMap<>();
        long endMillis = history.calls.stream().mapToLong(Call::endMillis).max().orElse(history.setup.startMillis());
        counts.put("seconds", (endMillis - history.setup.startMillis()) / 1000);
        counts.put("jobs", (long) history.jobs.size());
        for (String outcome : List.of("committed", "cancelled", "failed")) {
            counts.put(
                    outcome,
                    history.jobs.values().stream()
                            .filter(calls -> calls.stream()
                                    .anyMatch(call -> call.outcome().orElse("").equals(outcome)))
                            .count());
        }
        counts.put("calls", (long) history.calls.size());
        counts.put(
                "callsKilled",
                history.calls.stream()
                        .filter(call -> call.ending() == Ending.KILLED)
                        .count());
        counts.put(
                "downloads",
                history.calls.stream().filter(call -> call.download() != null).count());
        counts.put(
                "faults",
                history.all(Order.class).stream()
                        .filter(order -> order.isFault() && order.exit() == 0)
                        .count());
        counts.put("stretches", (long) history.stretches.size());
        counts.put(
                "stretchesBeyondF",
                history.stretches.stream().filter(Stretch::beyondF).count());
        counts.put(
                "jobsHeldToOnePercent",
                history.all(Metered.class).stream()
                        .filter(job -> TrafficRules.intermediateBytes(history, job.id()) / 100
                                > TrafficRules.floor(history, job.id()))
                        .count());
        counts.put(
                "messagesSearched",
                history.all(Tap.class).stream().mapToLong(Tap::messages).sum());
        counts.put(
                "linkBytesUnderLoad",
                history.all(Traffic.class).stream()
                        .mapToLong(Traffic::linkBytes)
                        .sum());
        counts.put(
                "ofThemOutsideTheBound",
                history.all(Traffic.class).stream()
                        .flatMap(traffic -> TrafficRules.exempt(history, traffic).stream())
                        .mapToLong(Stretch::exemptBytes)
                        .sum());
        return counts;
    }

    public Map<String, Object> summary() {
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("seed", history.setup.seed());
        summary.put("whole", isWhole());
        summary.put("counts", counts());
        summary.put("verdicts", verdicts);
        summary.put("notes", notes());
        return summary;
    }

    public String report() {
        StringBuilder out = new StringBuilder("seed " + history.setup.seed() + ": " + counts() + "\n");
        notes().forEach(note -> out.append("  ").append(note).append('\n'));
        verdicts.forEach((promise, verdict) -> {
            out.append(
                    "%-8s %-12s %s (%,d tests)%n".formatted(verdict.word(), promise, promise.words, verdict.tests()));
            List<String> violations = verdict.violations();
            violations.stream()
                    .limit(VIOLATIONS_SHOWN)
                    .forEach(text -> out.append("    ").append(text).append('\n'));
            if (violations.size() > VIOLATIONS_SHOWN) {
                out.append("    and ")
                        .append(violations.size() - VIOLATIONS_SHOWN)
                        .append(" more\n");
            }
        });
        return out.toString();
    }

    public String timeline() {
        return new Timeline(history).page(report());
    }

    private Map<String, Integer> resultsByKind() {
        Map<String, Integer> counts = new TreeMap<>();
        for (String id : history.jobs.keySet()) {
            history.receiptOf(id).flatMap(history::asked).ifPresent(asked -> {
                String name = asked.query() != null ? "SQL" : asked.className() == null ? "Hadoop" : asked.className();
                String width = asked.partitions() >= 64 ? " in 64 or more partitions" : "";
                counts.merge(
                        name.substring(name.lastIndexOf('.') + 1) + width + (asked.stripes() > 1 ? " in stripes" : ""),
                        1,
                        Integer::sum);
            });
        }
        return counts;
    }

    private Map<String, Integer> faultsByKind() {
        Map<String, Integer> counts = new TreeMap<>();
        for (Order order : history.all(Order.class)) {
            if (order.isFault() && order.exit() == 0) {
                List<String> words = Splitter.on(' ').splitToList(order.command());
                String kind = words.get(1).equals("lie") ? "lie " + words.get(4) : words.get(1);
                counts.merge(kind, 1, Integer::sum);
            }
        }
        return counts;
    }

    private List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (!isWhole()) {
            notes.add("the record ends early: the run was not carried through");
        }
        for (Metered job : history.all(Metered.class)) {
            long bytes = TrafficRules.netBytes(job);
            long intermediate = TrafficRules.intermediateBytes(history, job.id());
            notes.add("%s (%s): %,d bytes on the links, %,d without heartbeats, %.3f%% of %,d"
                    .formatted(
                            job.id(),
                            job.fault().isEmpty() ? "no fault" : job.fault(),
                            job.linkBytes(),
                            bytes,
                            100.0 * bytes / intermediate,
                            intermediate));
        }
        history.all(Traffic.class)
                .forEach(traffic -> notes.add("under load: %,d bytes on the links, of %,d allowed"
                        .formatted(
                                TrafficRules.netBytes(history, traffic),
                                TrafficRules.boundUnderLoad(history, traffic))));
        notes.add("results of each kind: " + resultsByKind());
        notes.add("faults of each kind: " + faultsByKind());
        history.all(Struck.class).forEach(struck -> notes.add("struck: " + struck.counts()));
        history.all(Order.class).stream()
                .filter(order -> order.exit() != 0)
                .forEach(order -> notes.add("not carried out: " + order.command() + ": " + order.errors()));
        return notes;
    }
}
