package io.quorate.check.judge;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Verb;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Names, IDs and receipts are never deleted. That an answer is the same as before is judged under ONE_RESULT. */
final class MemoryRules {
    private MemoryRules() {}

    static void remembered(History history, Verdict verdict) {
        Map<String, Call> endings = new HashMap<>();
        history.jobs.forEach((id, calls) -> calls.stream()
                .filter(call -> call.outcome().isPresent())
                .min(Comparator.comparingLong(Call::endMillis))
                .ifPresent(call -> endings.put(id, call)));
        for (Call call : history.calls) {
            if (!history.isWithinF(call)) {
                continue;
            }
            boolean isHistorians = call.client().startsWith(Call.HISTORIAN);
            // Others list while jobs are ending, and need not see those yet.
            long knownByMillis = call.startMillis() - (isHistorians ? 0 : history.setup.patienceMillis());
            if (call.verb() == Verb.JOBS && call.exited(0) && call.reply() != null) {
                Map<String, String> states = listed(call, "jobs", "id", "state");
                endings.forEach((id, ending) -> {
                    if (ending.endMillis() < knownByMillis) {
                        verdict.expect(
                                ending.outcome().equals(Optional.ofNullable(states.get(id))),
                                () -> "%s had ended, and is listed as %s at %d"
                                        .formatted(id, states.get(id), call.startMillis()));
                    }
                });
            } else if (call.verb() == Verb.DATASETS && call.exited(0) && call.reply() != null) {
                datasets(history, call, knownByMillis, verdict);
            } else if (isHistorians && call.verb().concernsJob()) {
                boolean mayBeRefused = call.verb() == Verb.SUBMIT || call.verb() == Verb.CANCEL;
                verdict.expect(
                        call.outcome().isPresent() || (mayBeRefused && call.exited(3)),
                        () -> "the end of an old job is forgotten: " + call.describe());
            }
        }
    }

    private static void datasets(History history, Call list, long knownByMillis, Verdict verdict) {
        Map<String, String> digests = listed(list, "datasets", "name", "manifestDigest");
        for (Call bound : history.calls) {
            if (bound.verb().bindsDataset()
                    && bound.exited(0)
                    && bound.endMillis() < knownByMillis
                    && history.calls(Verb.REMOVE, bound.name())
                            .noneMatch(removal -> removal.startMillis() <= list.endMillis())) {
                verdict.expect(
                        bound.specification().equals(digests.get(bound.name())),
                        () -> "dataset %s was never removed, and is listed as %s at %d"
                                .formatted(bound.name(), digests.get(bound.name()), list.startMillis()));
            }
        }
    }

    static Map<String, String> listed(Call list, String array, String key, String value) {
        Map<String, String> entries = new HashMap<>();
        for (JsonElement element : list.reply().getAsJsonArray(array)) {
            JsonObject entry = element.getAsJsonObject();
            entries.put(entry.get(key).getAsString(), entry.get(value).getAsString());
        }
        return entries;
    }
}
