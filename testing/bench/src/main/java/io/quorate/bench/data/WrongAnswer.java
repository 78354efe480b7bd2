package io.quorate.bench.data;

import java.nio.file.Path;

/** A contender's output is not the generator's answer. */
public final class WrongAnswer extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final transient Path output;

    WrongAnswer(String message, Path output) {
        super(message);
        this.output = output;
    }

    public Path output() {
        return output;
    }
}
