package io.quorate.coordinator.console;

import java.util.Optional;

/** Something that an operator should know, with the command that acts on it, if one does. */
record Advice(String text, Optional<String> command) {
    Advice(String text) {
        this(text, Optional.empty());
    }

    Advice(String text, String command) {
        this(text, Optional.of(command));
    }
}
