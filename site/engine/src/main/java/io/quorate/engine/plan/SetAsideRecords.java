package io.quorate.engine.plan;

import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideRange;
import java.util.List;

/** What one attempt at a map has set aside. Only the machine that scanned them sorts them, so it answers for both. */
record SetAsideRecords(MachineInfo holder, List<SetAsideRange> ranges) {
    /** The serial of the job that scanned them. */
    int job() {
        return ranges.get(0).job();
    }

    long run() {
        return ranges.get(0).run();
    }

    List<SetAsideRange> of(List<Integer> stripes) {
        return ranges.stream().filter(range -> stripes.contains(range.stripe())).toList();
    }

    long bytes() {
        return ranges.stream().mapToLong(SetAsideRange::lengthBytes).sum();
    }

    SetAsideRecords inheritedBy(MachineInfo successor) {
        return new SetAsideRecords(
                successor, ranges.stream().map(SetAsideRange::inherited).toList());
    }

    boolean covers(List<Integer> stripes) {
        // No stream: a takeover asks for each map while its machines wait.
        int found = 0;
        for (SetAsideRange range : ranges) {
            found += stripes.contains(range.stripe()) ? 1 : 0;
        }
        return found == stripes.size();
    }
}
