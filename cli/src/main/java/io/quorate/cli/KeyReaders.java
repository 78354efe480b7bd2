package io.quorate.cli;

import io.quorate.client.Untrusted;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.SiteView;
import java.util.List;
import java.util.Optional;

/** Names the machines that get tasks although their executors can read the site's keys. */
final class KeyReaders {
    /** As many as fit on a line. */
    private static final int MOST_NAMES = 8;

    private KeyReaders() {}

    static Optional<String> finding(SiteView view) {
        List<String> names = view.getMachinesList().stream()
                .filter(machine ->
                        machine.getReadsKeys() && machine.getProblem().isEmpty())
                .map(MachineView::getName)
                .toList();
        if (names.isEmpty()) {
            return Optional.empty();
        }
        int shown = Math.min(MOST_NAMES, names.size());
        return Optional.of(Untrusted.line("the executors on " + String.join(", ", names.subList(0, shown))
                + (shown < names.size() ? " and " + (names.size() - shown) + " more" : "")
                + " can read the site's private keys"));
    }
}
