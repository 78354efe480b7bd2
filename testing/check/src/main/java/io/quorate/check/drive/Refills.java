package io.quorate.check.drive;

import io.quorate.check.record.Event.Call;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * For each dataset that may be live, what an operator would run after a site has lost input. A command that was killed or
 * got no answer counts too, since it may have taken effect. Thread-safe.
 */
final class Refills {
    private final Map<String, Consumer<Client>> byDataset = new LinkedHashMap<>();
    private final Set<String> removed = new HashSet<>();

    /** The first for a name stays: a later upload under it is a repeat, or is meant to be refused. */
    synchronized void add(String dataset, Consumer<Client> refill) {
        if (!removed.contains(dataset)) {
            byDataset.putIfAbsent(dataset, refill);
        }
    }

    /** For a dataset that can be refilled only after its base. */
    synchronized void addAfter(String base, Consumer<Client> refill) {
        byDataset.computeIfPresent(base, (name, first) -> first.andThen(refill));
    }

    /** A removal without an answer is repeated in place of the refill. */
    synchronized void removalEnded(Call removal, Consumer<Client> repeat) {
        removed.add(removal.name());
        if (removal.exited(0)) {
            byDataset.remove(removal.name());
        } else {
            byDataset.put(removal.name(), repeat);
        }
    }

    synchronized List<Consumer<Client>> all() {
        return List.copyOf(byDataset.values());
    }
}
