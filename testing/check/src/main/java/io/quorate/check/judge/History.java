package io.quorate.check.judge;

import com.google.protobuf.ByteString;
import io.quorate.check.record.Event;
import io.quorate.check.record.Event.Aim;
import io.quorate.check.record.Event.Amended;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Change;
import io.quorate.check.record.Event.Drill;
import io.quorate.check.record.Event.FolderAnswer;
import io.quorate.check.record.Event.Setup;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Event.Stretch;
import io.quorate.check.record.Event.Verb;
import io.quorate.check.record.Federation;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A record, indexed for the questions that the rules ask of it. */
final class History {
    final Setup setup;
    final Federation federation;
    final List<Call> calls;
    final List<Stretch> stretches;

    /** Each job's calls, in the order in which they started. */
    final Map<String, List<Call>> jobs = new LinkedHashMap<>();

    private final List<Event> events;
    private final Map<Verb, List<Call>> byVerb;
    private final Map<String, Specification> specifications = new HashMap<>();
    private final NavigableMap<Long, Federation> federations = new TreeMap<>();
    private final Map<String, Receipt> verified = new HashMap<>();

    History(List<Event> events) {
        this.events = events;
        setup = all(Setup.class).get(0);
        federation = Federation.parse(setup.federation());
        federations.put(Long.MIN_VALUE, federation);
        all(Amended.class)
                .forEach(amended -> federations.put(amended.millis(), Federation.parse(amended.federation())));
        // The new epoch may begin at any time in the step, and its file proves all that the one before does.
        all(Change.class)
                .forEach(change -> federations.put(change.startMillis(), Federation.parse(change.federation())));
        stretches = all(Stretch.class);
        calls = all(Call.class).stream()
                .sorted(Comparator.comparingLong(Call::startMillis))
                .toList();
        byVerb = calls.stream().collect(Collectors.groupingBy(Call::verb));
        all(Specification.class).forEach(specification -> specifications.put(specification.key(), specification));
        calls.stream()
                .filter(call -> call.verb().concernsJob())
                .forEach(call -> jobs.computeIfAbsent(call.name(), id -> new ArrayList<>())
                        .add(call));
    }

    <E extends Event> List<E> all(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<Drill> drills(Aim aim) {
        return all(Drill.class).stream().filter(drill -> drill.aim() == aim).toList();
    }

    /** The oracle's answer for that folder of the result, or for all of it if the folder is empty. Null if there is none. */
    String answer(Specification asked, String folder) {
        return folder.isEmpty()
                ? asked.answerSha256()
                : all(FolderAnswer.class).stream()
                        .filter(answer -> answer.specification().equals(asked.key())
                                && answer.folder().equals(folder))
                        .map(FolderAnswer::answerSha256)
                        .findFirst()
                        .orElse(null);
    }

    Specification specification(Call submit) {
        return specifications.get(submit.specification());
    }

    Federation federationAt(long millis) {
        return federations.floorEntry(millis).getValue();
    }

    /** @throws Receipt.Rejected if it proves nothing */
    Receipt verify(Call get) {
        Map.Entry<Long, Federation> inForce = federations.floorEntry(get.startMillis());
        String base64 = get.download().receiptBase64();
        return verified.computeIfAbsent(
                inForce.getKey() + " " + base64,
                key -> Receipt.verify(ByteString.copyFrom(Base64.getDecoder().decode(base64)), inForce.getValue()));
    }

    Optional<Receipt> validReceipt(Call call) {
        try {
            return call.download() == null ? Optional.empty() : Optional.of(verify(call));
        } catch (Receipt.Rejected rejected) {
            return Optional.empty();
        }
    }

    Optional<Receipt> receiptOf(String id) {
        return jobs.get(id).stream()
                .flatMap(call -> validReceipt(call).stream())
                .findFirst();
    }

    /** What some client submitted under the receipt's ID that the receipt is of. */
    Optional<Specification> asked(Receipt receipt) {
        return jobs.getOrDefault(receipt.id(), List.of()).stream()
                .filter(call -> call.verb().submits())
                .map(this::specification)
                .filter(receipt::isOf)
                .findFirst();
    }

    /** Whether a call on the same job, of this kind, had returned before this one started. */
    boolean follows(Call call, Predicate<Call> kind) {
        return jobs.get(call.name()).stream()
                .anyMatch(earlier -> earlier.endMillis() < call.startMillis() && kind.test(earlier));
    }

    List<Call> calls(Verb verb) {
        return byVerb.getOrDefault(verb, List.of());
    }

    Stream<Call> calls(Verb verb, String name) {
        return calls(verb).stream().filter(call -> name.equals(call.name()));
    }

    /** Whether a removal of this kind and name had been acknowledged before the call started. */
    boolean followsRemoval(Call call, Verb removal, String name) {
        return calls(removal, name).anyMatch(earlier -> earlier.exited(0) && earlier.endMillis() < call.startMillis());
    }

    boolean isWithinF(Call call) {
        return stretches.stream()
                .noneMatch(stretch -> stretch.beyondF()
                        && stretch.startMillis() <= call.endMillis()
                        && call.startMillis() <= stretch.endMillis());
    }

    static boolean isCommit(Call call) {
        return call.outcome().equals(Optional.of("committed"));
    }
}
