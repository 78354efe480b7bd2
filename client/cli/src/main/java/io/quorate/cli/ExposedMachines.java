package io.quorate.cli;

import io.quorate.client.Untrusted;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.SiteView;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Names the machines that get tasks although they lack a protection against jobs. */
final class ExposedMachines {
    /** As many as fit on a line. */
    private static final int MOST_NAMES = 8;

    private ExposedMachines() {}

    static Optional<String> readingKeys(SiteView view) {
        return namesOf(view, MachineView::getReadsKeys)
                .map(names -> "the executors on " + names + " can read the site's private keys");
    }

    static Optional<String> exposingStore(SiteView view) {
        return namesOf(view, MachineView::getExposesStore)
                .map(names -> "tasks have no sandbox on " + names + ": Hadoop and streaming jobs cannot run there");
    }

    private static Optional<String> namesOf(SiteView view, Predicate<MachineView> which) {
        List<String> names = view.getMachinesList().stream()
                .filter(machine -> which.test(machine) && machine.getProblem().isEmpty())
                .map(MachineView::getName)
                .toList();
        if (names.isEmpty()) {
            return Optional.empty();
        }
        int shown = Math.min(MOST_NAMES, names.size());
        return Optional.of(Untrusted.line(String.join(", ", names.subList(0, shown))
                + (shown < names.size() ? " and " + (names.size() - shown) + " more" : "")));
    }
}
