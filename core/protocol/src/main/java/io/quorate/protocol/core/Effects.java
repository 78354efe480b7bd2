package io.quorate.protocol.core;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.StoreCommand;
import java.util.List;

/**
 * What the core wants done. The shell applies {@code journal} in one transaction and syncs it
 * before it performs the rest or answers a client: a restarted site must never contradict itself.
 */
public record Effects(
        List<JournalChange> journal, List<Envelope> messages, List<EngineCommand> engine, List<StoreCommand> store) {

    /** The journal is a sorted map from text to bytes. */
    public sealed interface JournalChange {}

    public record Put(String key, ByteString value) implements JournalChange {}

    /** Removes every key that starts with the prefix. */
    public record Erase(String prefix) implements JournalChange {}

    public record Envelope(String to, PeerMessage message) {}
}
