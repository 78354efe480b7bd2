package io.quorate.engine;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Gives every {@link Rig} of a test class an engine in which Spark schedules the tasks. */
final class UnderSpark implements BeforeAllCallback, AfterAllCallback {
    private static volatile String scheduler = "quorate";

    static String scheduler() {
        return scheduler;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        scheduler = "spark";
    }

    @Override
    public void afterAll(ExtensionContext context) {
        scheduler = "quorate";
    }
}
