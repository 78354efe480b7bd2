package io.quorate.protocol.custody;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Spreads out the audits that follow the periodic scrubs. An audit keeps its job in memory until the peer answers, so one
 * that never does must not have thousands open.
 */
final class RepeatedAudits {
    private final CustodyContext site;
    private final Consumer<String> audit;
    private final Set<String> waiting = new LinkedHashSet<>();
    private final TimerQueue.Timer turn;

    /** @param audit takes the ID of the job whose turn has come */
    RepeatedAudits(CustodyContext site, Consumer<String> audit) {
        this.site = site;
        this.audit = audit;
        this.turn = site.timers().timer(this::auditNext);
    }

    void add(String jobId) {
        waiting.add(jobId);
        turn.within(site.allowances(1));
    }

    private void auditNext() {
        String jobId = waiting.iterator().next();
        waiting.remove(jobId);
        audit.accept(jobId);
        if (!waiting.isEmpty()) {
            turn.after(site.allowances(1));
        }
    }
}
