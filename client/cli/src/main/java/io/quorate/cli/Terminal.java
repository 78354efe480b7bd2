package io.quorate.cli;

import com.google.gson.JsonElement;
import java.io.PrintStream;
import java.util.List;

/** Results go to {@code out}, as text or as one JSON document. Progress and errors go to {@code err}. */
record Terminal(PrintStream out, PrintStream err, boolean json) {

    void result(JsonElement document, List<String> lines) {
        if (json) {
            out.println(document);
        } else {
            lines.forEach(out::println);
        }
    }

    void note(String line) {
        if (!json) {
            err.println(line);
        }
    }

    void warn(String warning) {
        note("warning: " + warning);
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
