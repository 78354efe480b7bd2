package io.quorate.check.judge;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Verb;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** A name is bound once, and every client is told the same about it. */
final class IdentityRules {
    private IdentityRules() {}

    static void oneResult(History history, Verdict verdict) {
        Map<String, Set<String>> listed = listedOutcomes(history);
        history.jobs.forEach((id, calls) -> {
            oneSpecification(history, id, calls, verdict);
            supersedes(history, id, calls, verdict);
            oneOutcome(history, id, calls, listed.getOrDefault(id, Set.of()), verdict);
            for (Call call : calls) {
                // A get also exits 2 for a job that has no result, and is judged under SAVED.
                if (call.verb() != Verb.GET && history.follows(call, Call::showsBinding)) {
                    verdict.expect(!call.exited(2), () -> "a bound ID is denied: " + call.describe());
                }
            }
        });
        Map<String, String> datasets = new HashMap<>();
        for (Call call : history.calls) {
            if (call.verb() == Verb.PUT && call.exited(0)) {
                verdict.expect(
                        datasets.computeIfAbsent(call.name(), name -> call.specification())
                                .equals(call.specification()),
                        () -> "a dataset's name is bound twice: " + call.describe());
                verdict.expect(
                        call.text("manifestDigest").equals(Optional.of(call.specification())),
                        () -> "bound to other bytes than " + call.specification() + ": " + call.describe());
            }
        }
    }

    private static void oneSpecification(History history, String id, List<Call> calls, Verdict verdict) {
        List<Call> submits =
                calls.stream().filter(call -> call.verb() == Verb.SUBMIT).toList();
        Set<String> accepted = new TreeSet<>();
        submits.stream()
                .filter(call -> call.exited(0) || call.text("state").isPresent())
                .forEach(call -> accepted.add(call.specification()));
        history.receiptOf(id).flatMap(history::asked).ifPresent(asked -> accepted.add(asked.key()));
        verdict.expect(accepted.size() <= 1, () -> id + " was accepted as each of " + accepted);
        for (Call refused : submits) {
            if (refused.exited(3)) {
                boolean hasRival = submits.stream()
                        .anyMatch(rival -> rival.startMillis() <= refused.endMillis()
                                && !rival.specification().equals(refused.specification()));
                verdict.expect(
                        hasRival && !accepted.contains(refused.specification()),
                        () -> "refused, though the ID is bound to nothing else: " + refused.describe());
            }
        }
    }

    /** The checker's submissions of one ID all name the same job to supersede, or none. */
    private static void supersedes(History history, String id, List<Call> calls, Verdict verdict) {
        List<String> asked = calls.stream()
                .map(Call::arguments)
                .filter(words -> words.contains("--supersedes"))
                .map(words -> words.get(words.indexOf("--supersedes") + 1))
                .distinct()
                .toList();
        history.receiptOf(id)
                .ifPresent(receipt -> verdict.expect(
                        receipt.supersedes().equals(asked),
                        () -> id + " was to supersede " + asked + ", and its receipt names " + receipt.supersedes()));
    }

    private static void oneOutcome(History history, String id, List<Call> calls, Set<String> listed, Verdict verdict) {
        Set<String> outcomes = new TreeSet<>(listed);
        for (Call call : calls) {
            if (History.isCommit(call)) {
                call.text("resultDigest").ifPresent(outcomes::add);
                history.validReceipt(call).ifPresent(receipt -> outcomes.add(receipt.resultDigest()));
            } else {
                call.outcome().ifPresent(outcomes::add);
            }
        }
        verdict.expect(outcomes.size() <= 1, () -> id + " has ended as each of " + outcomes);
        if (outcomes.contains("cancelled")) {
            List<Call> cancels =
                    calls.stream().filter(call -> call.verb() == Verb.CANCEL).toList();
            verdict.expect(
                    !cancels.isEmpty() && cancels.stream().noneMatch(call -> call.exited(3)),
                    () -> id + " is cancelled, though nobody asked, or someone was told that it was too late");
        }
    }

    /** What {@code quorate jobs} said of each ended job: its result's digest, or else how it ended. */
    private static Map<String, Set<String>> listedOutcomes(History history) {
        Map<String, Set<String>> outcomes = new HashMap<>();
        for (Call call : history.calls) {
            if (call.verb() == Verb.JOBS && call.exited(0) && call.reply() != null) {
                for (JsonElement element : call.reply().getAsJsonArray("jobs")) {
                    JsonObject job = element.getAsJsonObject();
                    String state = job.get("state").getAsString();
                    if (!state.equals("running") && !state.equals("stalled")) {
                        outcomes.computeIfAbsent(job.get("id").getAsString(), id -> new TreeSet<>())
                                .add(
                                        state.equals("committed")
                                                ? job.get("resultDigest").getAsString()
                                                : state);
                    }
                }
            }
        }
        return outcomes;
    }
}
