package io.quorate.protocol.voting;

import com.google.common.base.Strings;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Incident;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What this site can tell people about its jobs, kept across restarts: incidents, and each job's last view. */
final class History {
    private static final String INCIDENTS = JournalKeys.INCIDENTS;
    private static final String VIEWS = "history/view/";
    private static final String CHARTS = "history/chart/";

    /** A site that corrupts everything causes one for each task, and the first few tell the story. */
    private static final int MAX_TASK_INCIDENTS = 60;

    private static final int MAX_INCIDENTS = 100;

    private final Outbox outbox;
    private final Map<String, List<Incident>> incidents = new HashMap<>();
    private final Map<String, JobView> lastViews;
    private final Map<String, JobChart> lastCharts;

    History(Outbox outbox, Recovered journal) {
        this.outbox = outbox;
        lastViews = journal.readAll(VIEWS, JobView.parser());
        lastCharts = journal.readAll(CHARTS, JobChart.parser());
        journal.readAll(INCIDENTS, Incident.parser())
                .forEach((key, incident) ->
                        listOf(key.substring(0, key.indexOf('/'))).add(incident));
    }

    /** About one task. These leave room for the rarer ones about the whole job. */
    void noteOfTask(String jobId, Incident incident) {
        int count = incidentsOf(jobId).size();
        if (count < MAX_TASK_INCIDENTS) {
            note(jobId, incident);
        } else if (count == MAX_TASK_INCIDENTS) {
            note(jobId, incident.getAfterMillis(), "Further incidents of single tasks are not listed.");
        }
    }

    void note(String jobId, long afterMillis, String text) {
        note(
                jobId,
                Incident.newBuilder().setAfterMillis(afterMillis).setText(text).build());
    }

    void note(String jobId, Incident incident) {
        List<Incident> list = listOf(jobId);
        if (list.size() < MAX_INCIDENTS) {
            outbox.save(INCIDENTS + jobId + "/" + Strings.padStart(Integer.toString(list.size()), 3, '0'), incident);
            list.add(incident);
        }
    }

    /** An ended job has no clock, so the incident is listed at the time of the one before it. */
    void noteAfterEnd(String jobId, String text) {
        List<Incident> earlier = incidentsOf(jobId);
        note(
                jobId,
                earlier.isEmpty() ? 0 : earlier.get(earlier.size() - 1).getAfterMillis(),
                "After the job's end: " + text);
    }

    List<Incident> incidentsOf(String jobId) {
        return incidents.getOrDefault(jobId, List.of());
    }

    void ended(JobView view) {
        lastViews.put(view.getJobId(), view);
        outbox.save(VIEWS + view.getJobId(), view);
    }

    Optional<JobView> lastView(String jobId) {
        return Optional.ofNullable(lastViews.get(jobId));
    }

    void keepChart(String jobId, JobChart chart) {
        lastCharts.put(jobId, chart);
        outbox.save(CHARTS + jobId, chart);
    }

    Optional<JobChart> lastChart(String jobId) {
        return Optional.ofNullable(lastCharts.get(jobId));
    }

    private List<Incident> listOf(String jobId) {
        return incidents.computeIfAbsent(jobId, id -> new ArrayList<>());
    }
}
