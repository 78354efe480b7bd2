package io.quorate.hadoop.task;

import io.quorate.hadoop.launch.FileCalls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;

/**
 * Lets a task that was written for Hadoop's local runner find cached files by the paths that its driver has typed. YARN has no such
 * links, and a task that lists its folder would meet each file twice. So they are made only when a task looks for one, and it
 * fails if it lists its folder after that. Thread-safe.
 */
final class SecondLinks implements FileCalls.Listener {
    private final Container container;
    private final Map<String, Path> targets;
    private final Function<String, RuntimeException> refusal;
    private boolean areMade;

    /** @param targets the cached files, by their typed paths */
    SecondLinks(Container container, Map<String, Path> targets, Function<String, RuntimeException> refusal) {
        this.container = container;
        this.targets = targets;
        this.refusal = refusal;
    }

    void offer() throws IOException {
        if (targets.isEmpty()) {
            return;
        }
        try {
            FileCalls.listen(this);
        } catch (IllegalArgumentException noHooks) {
            // The job has put an old ASM before ours. The check at submit has found no listing in its code.
            make();
        }
    }

    @Override
    public synchronized void before(FileCalls.Call call) throws IOException {
        Path path = call.path().normalize();
        Path working = container.working().toAbsolutePath().normalize();
        if (areMade && call.action() == FileCalls.Action.READ && path.equals(working)) {
            throw refusal.apply("a task looked for a cached file at " + String.join(" or ", targets.keySet())
                    + " and then listed its folder, where it would meet that file twice. Open it by its name alone");
        }
        if (!areMade
                && targets.keySet().stream()
                        .anyMatch(typed ->
                                path.startsWith(working.resolve(Path.of(typed).getName(0))))) {
            make();
        }
    }

    private synchronized void make() throws IOException {
        areMade = true;
        for (Map.Entry<String, Path> each : targets.entrySet()) {
            container.link(each.getKey(), each.getValue());
        }
    }
}
