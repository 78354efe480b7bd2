package io.quorate.kernel;

import java.io.IOException;

/** A run whose first record has been read already. */
final class ResumedRun implements Run {
    private final Run run;
    private Cursor first;

    ResumedRun(Cursor first, Run run) {
        this.first = first;
        this.run = run;
    }

    @Override
    public Cursor next() throws IOException {
        Cursor record = first != null ? first : run.next();
        first = null;
        return record;
    }
}
