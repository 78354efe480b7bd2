package io.quorate.check.judge;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.record.Event.Aim;
import io.quorate.check.record.Event.Sealing;
import io.quorate.check.record.Federation;
import java.util.List;
import java.util.stream.Stream;

/** Judges what banks and the clearing house were told of a sealed night. */
final class SealRules {
    private static final List<Integer> REFUSALS = List.of(2, 3, 5);

    private SealRules() {}

    static void sealed(History history, Verdict verdict) {
        int enough = 2 * Federation.parse(history.setup.federation()).faults() + 1;
        history.drills(Aim.SEALED).forEach(drill -> DrillRules.endsRight(history, drill, verdict));
        for (Sealing call : history.all(Sealing.class)) {
            switch (call.step()) {
                case GRANTED -> verdict.expect(call.exit() == 0, () -> "not granted: " + call);
                case REFUSED ->
                    verdict.expect(
                            REFUSALS.contains(call.exit()) && (call.reply() + call.errors()).contains(call.subject()),
                            () -> "not refused with its cause: " + call);
                case OWN_ONLY ->
                    verdict.expect(
                            each(call.reply(), "banks")
                                    .map(bank -> bank.get("bank").getAsString())
                                    .toList()
                                    .equals(List.of(call.subject())),
                            () -> "a bank is not shown just its own: " + call);
                case AFTER_LOSS ->
                    verdict.expect(
                            call.stateOf(call.subject()).equals("needs input"),
                            () -> "a site does not miss what it has signed for: " + call);
                case REFILL ->
                    verdict.expect(
                            call.reply() != null
                                    && new JsonObject().equals(call.reply().get("lackingNights")),
                            () -> "a night was not refilled: " + call);
                case HELD ->
                    verdict.expect(
                            each(call.reply(), "banks").findAny().isPresent()
                                    && each(call.reply(), "banks").allMatch(bank -> isHeld(bank, enough)),
                            () -> "an acknowledged file has too few copies: " + call);
            }
        }
    }

    /** Every bank of the drill has delivered. */
    private static boolean isHeld(JsonObject bank, int enough) {
        return each(bank, "files").findAny().isPresent()
                && each(bank, "files")
                        .allMatch(file -> file.getAsJsonArray("sites").size() >= enough);
    }

    private static Stream<JsonObject> each(JsonObject parent, String field) {
        return parent != null && parent.get(field) instanceof JsonArray array
                ? array.asList().stream().map(JsonElement::getAsJsonObject)
                : Stream.empty();
    }
}
