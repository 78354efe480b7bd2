package io.quorate.client;

import io.quorate.api.RejectReport;
import io.quorate.protocol.wire.FileVerdicts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * The prepared files that would stop the job. Only what f+1 sites say alike is here, so no liar can accuse a bank.
 *
 * @param count at least so many
 * @param descriptions for the worst of them: the file, its first bad line, and the cause
 */
public record InvalidFiles(long count, List<String> descriptions) {
    static final InvalidFiles NONE = new InvalidFiles(0, List.of());

    /** Warns if the sites' verdicts are too few, or differ. A site's own words are never repeated. */
    static InvalidFiles agreedIn(SortedMap<String, FileVerdicts> verdicts, int witnesses, Consumer<String> warn) {
        Map<String, Integer> backers = new LinkedHashMap<>();
        verdicts.values()
                .forEach(site -> site.getObjectionsList().stream()
                        .limit(RejectReport.MAX_FILES)
                        .distinct()
                        .forEach(objection -> backers.merge(objection, 1, Integer::sum)));
        List<String> agreed = backers.keySet().stream()
                .filter(objection -> backers.get(objection) >= witnesses)
                .toList();
        long count = Claims.reachedBy(verdicts.values().stream().map(FileVerdicts::getInvalidFiles), witnesses);
        List<String> dissenters = new ArrayList<>(verdicts.keySet());
        dissenters.removeIf(site -> verdicts.get(site).getInvalidFiles() <= count
                && agreed.containsAll(verdicts.get(site).getObjectionsList()));
        if (!dissenters.isEmpty()) {
            warn.accept("according to " + Claims.name(dissenters) + ", a file would stop the job, but no " + witnesses
                    + " sites say the same of it. It may still be arriving: repeat this, and add --replicas "
                    + (2 * witnesses - 1) + " if that does not settle it");
        } else if (verdicts.size() < witnesses) {
            warn.accept("the files' format is not checked yet, because fewer than " + witnesses
                    + " of the sites that check it have answered");
        }
        return new InvalidFiles(
                Math.max(count, agreed.size()),
                agreed.stream().map(Untrusted::line).toList());
    }
}
