package io.quorate.client;

import com.google.common.collect.Maps;
import io.quorate.protocol.wire.JobView;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the sites noted of a job. It proves nothing.
 *
 * @param incidents oldest first
 * @param times by site, of those that answered
 * @param phases likewise, each site's in the order in which they began
 */
public record JobLog(
        List<Incident> incidents, SortedMap<String, SiteTimes> times, SortedMap<String, List<PhaseTimes>> phases) {
    static JobLog of(SortedMap<String, JobView> views) {
        return new JobLog(
                Incident.merge(views),
                new TreeMap<>(Maps.transformValues(views, view -> SiteTimes.of(view.getTimes()))),
                new TreeMap<>(Maps.transformValues(views, view -> PhaseTimes.of(view.getPhasesList()))));
    }
}
