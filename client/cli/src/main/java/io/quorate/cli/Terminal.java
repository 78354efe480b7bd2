package io.quorate.cli;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.quorate.client.Untrusted;
import java.io.PrintStream;
import java.util.List;

/**
 * Results go to {@code out}, as text or as one JSON document. Progress and errors go to {@code err}.
 *
 * @param warnings all so far, which the document takes in
 */
record Terminal(PrintStream out, PrintStream err, boolean json, List<String> warnings) {

    void result(JsonElement document, List<String> lines) {
        if (json) {
            out.println(
                    Untrusted.escaped(withWarnings(document.getAsJsonObject()).toString()));
        } else {
            lines.forEach(out::println);
        }
    }

    private JsonObject withWarnings(JsonObject document) {
        JsonArray all = document.has("warnings") ? document.getAsJsonArray("warnings") : new JsonArray();
        for (String warning : warnings) {
            if (!all.contains(new JsonPrimitive(warning))) {
                all.add(warning);
            }
            document.add("warnings", all);
        }
        return document;
    }

    void note(String line) {
        if (!json) {
            err.println(line);
        }
    }

    void warn(String warning) {
        warnings.add(warning);
        note("warning: " + warning);
    }

    /** Also goes to {@code err} beside a document. */
    void warnAloud(String warning) {
        warnings.add(warning);
        err.println("warning: " + warning);
    }

    /** For an error that leaves nothing else to report. */
    void error(String message, int exitCode) {
        complain(message);
        result(Json.object("error", message, "exitCode", exitCode), List.of());
    }

    void complain(String message) {
        err.println("quorate: " + message);
    }
}
