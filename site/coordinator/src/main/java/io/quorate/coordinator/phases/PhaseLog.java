package io.quorate.coordinator.phases;

import com.google.common.collect.Lists;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Activity;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.MachineTime;
import io.quorate.protocol.wire.MachineTimes;
import io.quorate.protocol.wire.RunTime;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Listens to what a coordinator and its engine say, and adds up the machines' readings of the latest jobs and preparations. Thread-safe. */
public final class PhaseLog {
    /** About 10 MB. A job on 100 machines has some 700 rows, so the last 50 such jobs are known. */
    static final int MOST_ROWS = 40_000;

    /** Tiny jobs would fill the rows only after thousands, and grow the heap with each until then. */
    static final int MOST_SUBJECTS = 200;

    /** What a subject costs without any row, as so many rows. */
    private static final int ROWS_OF_A_SUBJECT = 5;

    private static final String REUSED = "reused maps";

    /** One of the two is empty. */
    private record Name(String jobId, String root) {}

    private record Row(String step, int round, int stripe, String machine, String executor) {}

    /** A job, or the files under a root. */
    private static final class Subject {
        final Map<Row, Work> rows = new HashMap<>();
        Optional<Stripes> stripes = Optional.empty();
        int siteCores;
    }

    private final InstantSource clock;

    /** The one that was used last is last. */
    private final Map<Name, Subject> subjects = new LinkedHashMap<>(16, 0.75f, true);

    /** The calls to prepare that the engine has yet to answer, by their numbers. */
    private final Map<Long, Call> calls = new HashMap<>();

    private record Call(Name name, long at) {}

    /** One call to prepare. Its phases count from the call. */
    public record Preparation(String root, Instant calledAt, List<MeasuredPhase> phases) {}

    private Optional<Preparation> answered = Optional.empty();
    private int rows;

    public PhaseLog(InstantSource clock) {
        this.clock = clock;
    }

    /** Returns whether the engine has taken the command. */
    public boolean send(EngineCommand command, Predicate<EngineCommand> engine) {
        note(command);
        boolean isTaken = engine.test(command);
        if (!isTaken) {
            forgetCalls();
        }
        return isTaken;
    }

    private void note(EngineCommand command) {
        if (command.hasOpenJob()) {
            synchronized (this) {
                subject(new Name(command.getOpenJob().getJobId(), "")).stripes =
                        Optional.of(new Stripes(command.getOpenJob().getSpecification()));
            }
        } else if (command.hasPrepare()) {
            synchronized (this) {
                Name name = new Name("", command.getPrepare().getRoot());
                calls.put(command.getPrepare().getRequest(), new Call(name, clock.millis()));
            }
        }
    }

    /** An engine that is detached answers none. */
    private synchronized void forgetCalls() {
        calls.values().forEach(call -> forget(call.name));
        calls.clear();
    }

    /** Returns the event, with the phases if it answers a call to prepare. Empty if it is of no use to anyone else. */
    public Optional<Event> received(Event news) {
        if (news instanceof Event.EngineDetached) {
            forgetCalls();
        }
        if (!(news instanceof Event.FromEngine from)) {
            return Optional.of(news);
        }
        EngineEvent event = from.event();
        if (event.hasMachineTimes()) {
            add(event.getMachineTimes());
            return Optional.empty();
        }
        if (event.getAttempt().getReused() && !event.getAttempt().getRepeated()) {
            addReused(event.getAttempt());
        }
        return Optional.of(event.hasPrepared() ? new Event.FromEngine(withPhases(event)) : news);
    }

    private synchronized void add(MachineTimes times) {
        for (MachineTime reading : times.getMachinesList()) {
            Map<Activity, List<RunTime>> byActivity =
                    reading.getRunsList().stream().collect(Collectors.groupingBy(RunTime::getActivity));
            byActivity.forEach((activity, runs) -> {
                Name name = new Name(activity.getJobId(), activity.getRoot());
                if (name.jobId.isEmpty()
                        && !isCalled(
                                name, reading.getEpochMillis() + runs.get(0).getBeganMillis())) {
                    return;
                }
                Subject subject = subject(name);
                subject.siteCores = Math.max(subject.siteCores, times.getCores());
                Row row = new Row(
                        activity.getStep(),
                        activity.getRound(),
                        activity.getStripe(),
                        reading.getMachine(),
                        reading.getExecutor());
                workOf(subject, row, reading.getCores()).add(runs, reading.getEpochMillis());
            });
        }
    }

    private synchronized void addReused(Attempt attempt) {
        Subject job = subject(new Name(attempt.getJobId(), ""));
        int stripe = job.stripes.map(all -> all.stripeOf(attempt.getTask())).orElse(0);
        workOf(job, new Row(REUSED, 0, stripe, attempt.getMachine(), ""), 1).addReusedMap(clock.millis());
    }

    private Subject subject(Name name) {
        Subject subject = subjects.get(name);
        if (subject == null) {
            subject = new Subject();
            subjects.put(name, subject);
            grow(ROWS_OF_A_SUBJECT);
        }
        return subject;
    }

    /** A subject that fills the log alone gets no further row. */
    private Work workOf(Subject subject, Row row, int cores) {
        Work work = subject.rows.get(row);
        if (work == null) {
            work = new Work(row.machine, cores);
            if (subject.rows.size() + ROWS_OF_A_SUBJECT < MOST_ROWS) {
                subject.rows.put(row, work);
                grow(1);
            }
        }
        return work;
    }

    private void grow(int added) {
        rows += added;
        Iterator<Subject> oldest = subjects.values().iterator();
        while (rows > MOST_ROWS || subjects.size() > MOST_SUBJECTS) {
            rows -= ROWS_OF_A_SUBJECT + oldest.next().rows.size();
            oldest.remove();
        }
    }

    private void forget(Name name) {
        Subject subject = subjects.remove(name);
        rows -= subject == null ? 0 : ROWS_OF_A_SUBJECT + subject.rows.size();
    }

    private synchronized EngineEvent withPhases(EngineEvent answer) {
        Call call = calls.remove(answer.getPrepared().getRequest());
        if (call == null) {
            return answer;
        }
        Preparation ended = measure(call);
        answered = Optional.of(ended);
        if (!isCalled(call.name, Long.MAX_VALUE)) {
            forget(call.name);
        }
        return answer.toBuilder()
                .setPrepared(answer.getPrepared().toBuilder()
                        .addAllPhases(Lists.transform(ended.phases, MeasuredPhase::summary)))
                .build();
    }

    /** Whether a call is open that had come by that moment. Other work on a root, such as its sample, is no part of it. */
    private boolean isCalled(Name root, long by) {
        return calls.values().stream().anyMatch(call -> call.name.equals(root) && call.at <= by);
    }

    /** The latest call that is under way, or else the one that was answered last. */
    public synchronized Optional<Preparation> latestPreparation() {
        return calls.values().stream()
                .max(Comparator.comparingLong(Call::at))
                .map(this::measure)
                .or(() -> answered);
    }

    private Preparation measure(Call call) {
        return new Preparation(call.name.root, Instant.ofEpochMilli(call.at), measure(call.name, call.at, Row::step));
    }

    /**
     * In the order in which they began. None if the site has run nothing of the job, or has forgotten it.
     *
     * @param isOwn whether the site runs a stripe when nothing fails
     */
    public List<MeasuredPhase> ofJob(String id, Instant bound, int rounds, IntPredicate isOwn) {
        return measure(new Name(id, ""), bound.toEpochMilli(), row -> {
            String reduces = rounds > 1 ? "reduces " + row.round : "reduces";
            String name = row.step.equals(REUSED) ? REUSED : row.round == 0 ? "maps" : reduces;
            return isOwn.test(row.stripe) ? name : "takeover " + name;
        });
    }

    private List<MeasuredPhase> measure(Name name, long origin, Function<Row, String> phaseOf) {
        Map<String, Map<String, Work>> machinesByPhase = new HashMap<>();
        int siteCores;
        long now = clock.millis();
        synchronized (this) {
            Subject subject = subjects.getOrDefault(name, new Subject());
            siteCores = subject.siteCores;
            subject.rows.forEach((row, work) -> machinesByPhase
                    .computeIfAbsent(phaseOf.apply(row), any -> new HashMap<>())
                    .computeIfAbsent(row.machine, machine -> new Work(machine, work.cores))
                    .include(work, now));
        }
        return LastMachines.withLoneOnesJudged(machinesByPhase.entrySet().stream()
                .map(phase -> MeasuredPhase.of(phase.getKey(), phase.getValue().values(), siteCores, origin))
                .sorted(Comparator.<MeasuredPhase>comparingLong(
                                phase -> phase.summary().getBeganMillis())
                        .thenComparing(phase -> phase.summary().getName()))
                .toList());
    }
}
