package io.quorate.check.drive;

import io.quorate.check.data.Dataset;
import io.quorate.check.record.Event.Specification;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;

/** Jobs whose output and input were removed. They are asked after again and again, in case a fault revives them. Thread-safe. */
final class Removals {
    private record Removed(String id, Dataset input, Specification specification) {}

    private final Session session;
    private final List<Removed> all = new CopyOnWriteArrayList<>();

    Removals(Session session) {
        this.session = session;
    }

    void add(String id, Dataset input, Specification specification) {
        all.add(new Removed(id, input, specification));
    }

    List<String> ids() {
        return all.stream().map(Removed::id).toList();
    }

    void revisitOne(Client client, Random random) {
        if (!all.isEmpty()) {
            revisit(client, all.get(random.nextInt(all.size())));
        }
    }

    void revisitOldest(Client client) {
        all.stream().findFirst().ifPresent(removed -> revisit(client, removed));
    }

    void revisitAll(Client client) {
        Parallel.forEach(all, 3, removed -> revisit(client, removed));
    }

    private void revisit(Client client, Removed removed) {
        Specification other = session.specifications().marked(removed.input, Map.of("salt", "1"), 1, 8 << 20);
        Duration patience = session.patience();
        List<Runnable> questions = List.of(
                () -> client.submit(removed.id, removed.specification, patience, List.of()),
                () -> client.submit(removed.id, other, patience, List.of()),
                () -> client.submitLate(removed.id + "-late", other),
                () -> client.put(removed.input.name(), removed.input),
                client::datasets,
                // Last, since a resubmission or an upload might be what brings something back.
                () -> client.fetch(removed.id, false));
        Parallel.forEach(questions, 2, Runnable::run);
    }
}
