package io.quorate.coordinator.console;

import static java.util.Comparator.naturalOrder;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.JournalReader;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.model.Corrections;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Incident;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the journal, to log what happens and to know every decision with its date. The core
 * thread only hands it changes; they are read on another, so the list of jobs and the audit trail
 * cost the core nothing however long they grow. It remembers only counts and the open jobs, and
 * reads the rest from the journal when it is asked.
 */
public final class Chronicle {
    private static final Logger AUDIT = LoggerFactory.getLogger("audit");
    private static final Logger JOBS = LoggerFactory.getLogger("jobs");

    /** Followed by the time in milliseconds, a slash and the machine. The value is the client's name. */
    private static final String RELEASES = "shell/release/";

    private final InstantSource clock;
    private final Executor reader;
    private final JournalReader journal;
    private final Set<String> openJobs = new ConcurrentSkipListSet<>();
    private final Map<JobRow.State, Endings> endings = new ConcurrentHashMap<>();
    private final AtomicInteger auditEntries = new AtomicInteger();
    private final Corrections corrections = new Corrections();

    /** How many jobs have ended in one state, and when the last did. */
    record Endings(int count, Optional<Instant> lastAt) {
        static final Endings NONE = new Endings(0, Optional.empty());

        Endings plus(Endings other) {
            return new Endings(
                    count + other.count,
                    Stream.concat(lastAt.stream(), other.lastAt.stream()).max(naturalOrder()));
        }
    }

    /** @param reader runs one task at a time, in order */
    public Chronicle(JournalReader journal, InstantSource clock, Executor reader) {
        this.journal = journal;
        this.clock = clock;
        this.reader = reader;
        auditEntries.set(journal.keysUnder(RELEASES).size());
        journal.forEachUnder(AccessTrail.KEYS, (key, value) -> auditEntries.incrementAndGet());
        journal.keysUnder(JournalKeys.DECISIONS)
                .forEach(name -> reader.execute(() -> count(find(name).orElseThrow())));
    }

    /** Adds each decision's date, which so shares the decision's transaction and needs no sync of its own. */
    public List<Effects.JournalChange> withDates(List<Effects.JournalChange> changes) {
        List<Effects.JournalChange> dated = new ArrayList<>(changes);
        for (Effects.JournalChange change : changes) {
            if (change instanceof Effects.Put put && put.key().startsWith(JournalKeys.DECISIONS)) {
                dated.add(new Effects.Put(
                        JournalKeys.DATES + put.key().substring(JournalKeys.DECISIONS.length()),
                        ByteString.copyFromUtf8(Long.toString(clock.millis()))));
            }
        }
        return dated;
    }

    /** Takes what {@link #withDates} returned, once it is synced. */
    public void saved(List<Effects.JournalChange> changes) {
        Map<String, ByteString> decisions = new HashMap<>();
        for (Effects.JournalChange change : changes) {
            if (!(change instanceof Effects.Put put)) {
                continue;
            }
            if (put.key().startsWith(JournalKeys.INCIDENTS)) {
                reader.execute(() -> logIncident(put));
            } else if (put.key().startsWith(RELEASES)) {
                auditEntries.incrementAndGet();
                reader.execute(() -> log(release(put.key().substring(RELEASES.length()), put.value())));
            } else if (put.key().startsWith(AccessTrail.KEYS)) {
                auditEntries.incrementAndGet();
                reader.execute(() ->
                        log(AccessTrail.entry(put.key().substring(AccessTrail.KEYS.length()), put.value())));
            } else if (put.key().startsWith(JournalKeys.DECISIONS)) {
                decisions.put(put.key().substring(JournalKeys.DECISIONS.length()), put.value());
            } else if (put.key().startsWith(JournalKeys.DATES)) {
                ByteString decision = decisions.get(put.key().substring(JournalKeys.DATES.length()));
                reader.execute(() -> {
                    Bound bound = bound(decision, Optional.of(put.value()));
                    count(bound);
                    log(bound);
                });
            }
        }
    }

    /** A release is one site's affair and no decision, so it has a record of its own. Only for the core thread. */
    public void recordRelease(String client, String machine, Outbox outbox) {
        outbox.save(RELEASES + clock.millis() + "/" + machine, StringValue.of(client));
    }

    int auditEntries() {
        return auditEntries.get();
    }

    /** Newest first. */
    List<AuditEntry> auditTrail(int limit) {
        List<AuditEntry> entries = new ArrayList<>(newest("", AuditEntry::of, limit));
        journal.forEachUnder(RELEASES, (key, client) -> entries.add(release(key, client)));
        entries.addAll(AccessTrail.newest(journal, limit));
        return entries.stream()
                .sorted(Comparator.comparing((AuditEntry entry) -> entry.at().orElse(Instant.EPOCH))
                        .reversed())
                .limit(limit)
                .toList();
    }

    Optional<Bound> find(String name) {
        return journal.get(JournalKeys.DECISIONS + name)
                .map(decision -> bound(decision, journal.get(JournalKeys.DATES + name)));
    }

    Optional<JobBinding> bindingOf(String jobId) {
        return journal.get(JournalKeys.DECISIONS + Names.JOB + jobId)
                .map(decision -> Bound.parse(Decision.parser(), decision).getProposal())
                .map(proposal -> Bound.parse(Proposal.parser(), proposal).getJob());
    }

    /** When this site learned that the name was bound. */
    public Optional<Instant> dateOf(String name) {
        return journal.get(JournalKeys.DATES + name).map(Chronicle::readDate);
    }

    /** The name that this site learned of last. */
    public Optional<String> latestName() {
        return newest("", bound -> Optional.of(bound.name()), 1).stream().findFirst();
    }

    /** Their bindings, newest first. */
    List<Bound> openJobs() {
        return openJobs.stream()
                .map(id -> find(Names.JOB + id).orElseThrow())
                .sorted(Comparator.comparing((Bound bound) -> bound.at().orElse(Instant.EPOCH))
                        .reversed())
                .toList();
    }

    Corrections.Standing standingOf(String jobId) {
        return corrections.standingOf(
                jobId, id -> find(Names.OUTCOME + id).flatMap(Bound::result).isPresent());
    }

    Endings endings(JobRow.State state) {
        return endings.getOrDefault(state, Endings.NONE);
    }

    /**
     * What the newest decisions under the prefix give, of those that give anything. It sorts all of their dates, so
     * one caller at a time does that.
     */
    synchronized <T> List<T> newest(String prefix, Function<Bound, Optional<T>> summary, int limit) {
        Map<String, Instant> dates = new HashMap<>();
        journal.forEachUnder(JournalKeys.DATES + prefix, (subject, date) -> dates.put(subject, readDate(date)));
        return journal.keysUnder(JournalKeys.DECISIONS + prefix).stream()
                .sorted(Comparator.comparing((String subject) -> dates.getOrDefault(subject, Instant.EPOCH))
                        .reversed())
                .flatMap(subject -> find(prefix + subject).flatMap(summary).stream())
                .limit(limit)
                .toList();
    }

    private void count(Bound bound) {
        auditEntries.addAndGet(bound.order().isPresent() ? 1 : 0);
        bound.order().ifPresent(order -> corrections.add(order.request().getSubmitJob()));
        if (bound.name().startsWith(Names.OUTCOME)) {
            openJobs.remove(bound.subject());
            endings.merge(JobRow.stateOf(bound), new Endings(1, bound.at()), Endings::plus);
        } else if (bound.name().startsWith(Names.JOB)
                && journal.get(JournalKeys.DECISIONS + Names.OUTCOME + bound.subject())
                        .isEmpty()) {
            openJobs.add(bound.subject());
        }
    }

    private static Bound bound(ByteString decision, Optional<ByteString> date) {
        return Bound.of(Bound.parse(Decision.parser(), decision), date.map(Chronicle::readDate));
    }

    private static AuditEntry release(String timeAndMachine, ByteString client) {
        int slash = timeAndMachine.indexOf('/');
        return new AuditEntry(
                Optional.of(Instant.ofEpochMilli(Long.parseLong(timeAndMachine.substring(0, slash)))),
                Bound.parse(StringValue.parser(), client).getValue(),
                "release_machine",
                "machine",
                timeAndMachine.substring(slash + 1));
    }

    private static void log(AuditEntry entry) {
        AUDIT.info(
                "client={} action={} {}={}{}",
                entry.client(),
                entry.action(),
                entry.kind(),
                ConsoleTexts.oneLine(entry.subject()),
                entry.folder()
                        .map(folder -> " folder=" + ConsoleTexts.oneLine(folder))
                        .orElse(""));
    }

    private static void log(Bound bound) {
        AuditEntry.of(bound).ifPresent(Chronicle::log);
        bound.result()
                .ifPresent(result -> JOBS.info(
                        "job={} committed as {}, on the word of {}",
                        bound.subject(),
                        result.resultDigest(),
                        String.join(", ", result.witnesses())));
        bound.failures().stream()
                .findFirst()
                .map(Bound.Account::statement)
                .ifPresent(failure -> JOBS.error(
                        "job={} task={} failed: {}",
                        bound.subject(),
                        failure.getTask(),
                        ConsoleTexts.oneLine(failure.getDetail())));
    }

    private static void logIncident(Effects.Put put) {
        Incident incident = Bound.parse(Incident.parser(), put.value());
        JOBS.warn(
                "job={}{}{} {}",
                put.key().substring(JournalKeys.INCIDENTS.length(), put.key().lastIndexOf('/')),
                incident.hasTask() ? " task=" + incident.getTask() : "",
                incident.getMachine().isEmpty() ? "" : " machine=" + ConsoleTexts.oneLine(incident.getMachine()),
                ConsoleTexts.oneLine(incident.getText()));
    }

    private static Instant readDate(ByteString millis) {
        return Instant.ofEpochMilli(Long.parseLong(millis.toStringUtf8()));
    }
}
