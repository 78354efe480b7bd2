package io.quorate.coordinator.console;

import com.google.common.base.Ascii;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import com.google.gson.Gson;
import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.quorate.protocol.core.JournalReader;
import io.quorate.transport.Access;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The audit trail's downloads and refusals, in the journal. Equal ones of one minute are one entry, so a result of thousands of
 * parts costs one sync. Thread-safe.
 */
public final class AccessTrail {
    /** Followed by the time in milliseconds, a slash and a hash of the value, which is an {@link Access} as JSON. */
    static final String KEYS = "shell/access/";

    /** A client's further refusals in a minute name only the call, or it could fill the journal with made-up subjects. */
    static final int SUBJECTS_OF_REFUSALS = 20;

    /** More than any name has. */
    private static final int TEXT_CHARACTERS = 256;

    private static final Gson JSON = new Gson();

    @FunctionalInterface
    public interface Writer {
        /** Completes once the entry is synced. */
        CompletableFuture<?> save(String client, String key, StringValue value);
    }

    private final InstantSource clock;
    private final Writer journal;
    private final Map<Access, CompletableFuture<?>> ofThisMinute = new HashMap<>();
    private final Multiset<String> refusedClients = HashMultiset.create();
    private Instant minute = Instant.EPOCH;

    public AccessTrail(InstantSource clock, Writer journal) {
        this.clock = clock;
        this.journal = journal;
    }

    /** For a download it returns once the entry is synced, and throws if that fails. A refusal holds no thread. */
    public void record(Access access) {
        CompletableFuture<?> saved = save(access);
        if (!access.refused()) {
            saved.join();
        }
    }

    private synchronized CompletableFuture<?> save(Access access) {
        Instant now = clock.instant();
        if (!minute.equals(now.truncatedTo(ChronoUnit.MINUTES))) {
            minute = now.truncatedTo(ChronoUnit.MINUTES);
            ofThisMinute.clear();
            refusedClients.clear();
        }
        Access entry = shortened(access);
        if (!ofThisMinute.containsKey(entry) || ofThisMinute.get(entry).isCompletedExceptionally()) {
            refusedClients.add(entry.client(), entry.refused() ? 1 : 0);
            StringValue value = StringValue.of(JSON.toJson(entry));
            String key = KEYS + now.toEpochMilli() + "/"
                    + Hashing.sha256().hashBytes(value.toByteArray()).toString().substring(0, 16);
            ofThisMinute.put(entry, journal.save(entry.client(), key, value));
        }
        return ofThisMinute.get(entry);
    }

    private Access shortened(Access access) {
        Access named = new Access(
                access.client(),
                access.refused(),
                access.call(),
                access.kind(),
                Ascii.truncate(access.subject(), TEXT_CHARACTERS, "..."),
                Ascii.truncate(access.folder(), TEXT_CHARACTERS, "..."));
        return access.refused()
                        && !ofThisMinute.containsKey(named)
                        && refusedClients.count(access.client()) >= SUBJECTS_OF_REFUSALS
                ? new Access(access.client(), true, access.call(), "", "", "")
                : named;
    }

    static List<AuditEntry> newest(JournalReader journal, int limit) {
        Queue<Map.Entry<String, ByteString>> last = EvictingQueue.create(limit);
        journal.forEachUnder(KEYS, (key, value) -> last.add(Map.entry(key, value)));
        return last.stream()
                .map(saved -> entry(saved.getKey(), saved.getValue()))
                .toList();
    }

    /** @param key without {@link #KEYS} */
    static AuditEntry entry(String key, ByteString value) {
        Access access = JSON.fromJson(Bound.parse(StringValue.parser(), value).getValue(), Access.class);
        boolean unread = access.kind().isEmpty();
        return new AuditEntry(
                Optional.of(Instant.ofEpochMilli(Long.parseLong(key.substring(0, key.indexOf('/'))))),
                access.client(),
                access.refused() ? "refused" : "download",
                unread ? "call" : access.kind(),
                unread ? access.call() : access.subject(),
                Optional.of(access.folder()).filter(folder -> !folder.isEmpty()));
    }
}
