package io.quorate.coordinator.console;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Incident;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the journal, to log what happens and to know every decision with its date. The core
 * thread only hands it changes; they are read on another, so the list of jobs and the audit trail
 * cost the core nothing however long they grow.
 */
public final class Chronicle {
    private static final Logger AUDIT = LoggerFactory.getLogger("audit");
    private static final Logger JOBS = LoggerFactory.getLogger("jobs");

    /** Followed by the time in milliseconds, a slash and the machine. The value is the client's name. */
    private static final String RELEASES = "shell/release/";

    private final InstantSource clock;
    private final Executor reader;
    private final NavigableMap<String, Bound> byName = new ConcurrentSkipListMap<>();
    private final Map<String, AuditEntry> releases = new ConcurrentHashMap<>();

    /** @param reader runs one task at a time, in order */
    public Chronicle(Recovered journal, InstantSource clock, Executor reader) {
        this.clock = clock;
        this.reader = reader;
        // Backwards, so that outcomes come before their jobs and no job that has ended is ever listed as open.
        SortedMap<String, ByteString> decisions =
                under(JournalKeys.DECISIONS, journal).descendingMap();
        SortedMap<String, ByteString> dates = under(JournalKeys.DATES, journal);
        reader.execute(() -> decisions.forEach((name, decision) ->
                remember(decision, Optional.ofNullable(dates.get(name)).map(Chronicle::readDate))));
        under(RELEASES, journal).forEach(this::rememberRelease);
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
                reader.execute(() -> log(rememberRelease(put.key().substring(RELEASES.length()), put.value())));
            } else if (put.key().startsWith(JournalKeys.DECISIONS)) {
                decisions.put(put.key().substring(JournalKeys.DECISIONS.length()), put.value());
            } else if (put.key().startsWith(JournalKeys.DATES)) {
                ByteString decision = decisions.get(put.key().substring(JournalKeys.DATES.length()));
                reader.execute(() -> log(remember(decision, Optional.of(readDate(put.value())))));
            }
        }
    }

    /** A release is one site's affair and no decision, so it has a record of its own. Only for the core thread. */
    public void recordRelease(String client, String machine, Outbox outbox) {
        outbox.save(RELEASES + clock.millis() + "/" + machine, StringValue.of(client));
    }

    /** Newest first. */
    List<AuditEntry> auditTrail() {
        return Stream.concat(
                        byName.values().stream().flatMap(bound -> AuditEntry.of(bound).stream()),
                        releases.values().stream())
                .sorted(Comparator.comparing((AuditEntry entry) -> entry.at().orElse(Instant.EPOCH))
                        .reversed())
                .toList();
    }

    Optional<Bound> find(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** Newest first. */
    List<Bound> startingWith(String prefix) {
        return byName.subMap(prefix, prefix + Character.MAX_VALUE).values().stream()
                .sorted(Comparator.comparing((Bound bound) -> bound.at().orElse(Instant.EPOCH))
                        .reversed())
                .toList();
    }

    private Bound remember(ByteString decision, Optional<Instant> at) {
        Bound bound = Bound.of(Bound.parse(Decision.parser(), decision), at);
        byName.put(bound.name(), bound);
        return bound;
    }

    private AuditEntry rememberRelease(String timeAndMachine, ByteString client) {
        int slash = timeAndMachine.indexOf('/');
        AuditEntry entry = new AuditEntry(
                Optional.of(Instant.ofEpochMilli(Long.parseLong(timeAndMachine.substring(0, slash)))),
                Bound.parse(StringValue.parser(), client).getValue(),
                "release_machine",
                "machine",
                timeAndMachine.substring(slash + 1));
        releases.put(timeAndMachine, entry);
        return entry;
    }

    private static void log(AuditEntry entry) {
        AUDIT.info(
                "client={} action={} {}={}",
                entry.client(),
                entry.action(),
                entry.kind(),
                Texts.oneLine(entry.subject()));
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
                        Texts.oneLine(failure.getDetail())));
    }

    private static void logIncident(Effects.Put put) {
        Incident incident = Bound.parse(Incident.parser(), put.value());
        JOBS.warn(
                "job={}{}{} {}",
                put.key().substring(JournalKeys.INCIDENTS.length(), put.key().lastIndexOf('/')),
                incident.hasTask() ? " task=" + incident.getTask() : "",
                incident.getMachine().isEmpty() ? "" : " machine=" + Texts.oneLine(incident.getMachine()),
                Texts.oneLine(incident.getText()));
    }

    private static Instant readDate(ByteString millis) {
        return Instant.ofEpochMilli(Long.parseLong(millis.toStringUtf8()));
    }

    private static NavigableMap<String, ByteString> under(String prefix, Recovered journal) {
        NavigableMap<String, ByteString> found = new TreeMap<>();
        journal.entries()
                .subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((key, value) -> found.put(key.substring(prefix.length()), value));
        return found;
    }
}
