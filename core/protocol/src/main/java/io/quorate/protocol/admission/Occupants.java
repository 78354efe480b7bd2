package io.quorate.protocol.admission;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import io.quorate.protocol.model.Priority;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The jobs that may need one site's cores. Every job asks about every site at each step, so they are counted once for all. */
final class Occupants {
    private final Set<String> ids = new HashSet<>();
    private final Multiset<Priority> priorities = EnumMultiset.create(Priority.class);

    Occupants(List<QueuedJob> jobs) {
        for (QueuedJob job : jobs) {
            ids.add(job.id());
            priorities.add(job.priority());
        }
    }

    /** The others, except those of a lower priority. */
    int beside(QueuedJob job) {
        int notLower = priorities.entrySet().stream()
                .filter(each -> !job.priority().isAbove(each.getElement()))
                .mapToInt(Multiset.Entry::getCount)
                .sum();
        return notLower - (ids.contains(job.id()) ? 1 : 0);
    }
}
