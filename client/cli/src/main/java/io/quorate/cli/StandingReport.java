package io.quorate.cli;

import com.google.gson.JsonObject;
import io.quorate.client.Client;
import io.quorate.client.QuorateException;
import io.quorate.protocol.model.Corrections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Whether a job's result is still the current one. Every command that hands out a result says so.
 *
 * @param doubt why the standing is unknown, if it is
 */
record StandingReport(String id, Corrections.Standing standing, Optional<String> doubt) {
    private static final Corrections.Standing UNKNOWN = new Corrections.Standing(List.of(), List.of(), List.of());

    static StandingReport ask(Client client, String id) {
        return ask(id, () -> client.standing(id));
    }

    static StandingReport ask(String id, Supplier<Corrections.Standing> question) {
        try {
            return new StandingReport(id, question.get(), Optional.empty());
        } catch (QuorateException noAnswer) {
            return new StandingReport(id, UNKNOWN, Optional.of(doubtAfter(noAnswer)));
        }
    }

    static String doubtAfter(QuorateException noAnswer) {
        return "whether this result is current is unknown: " + noAnswer.getMessage();
    }

    /** Goes to stderr with {@code --json} too, since a script that predates the correction looks at no field for it. */
    void warnUnlessCurrent(Terminal terminal) {
        doubt.or(() -> describe(id, standing)
                        .filter(words -> !standing.current().equals(List.of(id)))
                        .map(words -> "job " + id + ": " + words))
                .ifPresent(terminal::warnAloud);
    }

    JsonObject addTo(JsonObject document) {
        return with(standing, document);
    }

    /** Empty for a job that has nothing to do with a correction. */
    static Optional<String> describe(String id, Corrections.Standing standing) {
        List<String> current = standing.current();
        if (current.isEmpty()
                || (current.equals(List.of(id)) && standing.supersedes().isEmpty())) {
            return Optional.empty();
        }
        if (current.size() > 1) {
            return Optional.of("no single result is current: " + String.join(", ", current)
                    + " are rivals until one job supersedes them all");
        }
        return Optional.of(
                current.contains(id)
                        ? "current"
                        : standing.supersededBy().isEmpty()
                                ? "the current result is " + current.get(0)
                                : "superseded by " + current.get(0));
    }

    static JsonObject with(Corrections.Standing standing, JsonObject document) {
        document.add("supersedes", Json.of(standing.supersedes()));
        document.add("supersededBy", Json.of(standing.supersededBy()));
        document.add("current", Json.of(standing.current()));
        return document;
    }
}
