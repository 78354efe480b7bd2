package io.quorate.protocol.core;

import com.google.protobuf.Message;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.StoreCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** Collects the {@link Effects} of all of a site's state machines until the shell takes them. */
public final class Outbox {
    private final Map<String, Integer> checksums = new HashMap<>();
    private final Level level;
    private Effects pending = none();
    private long turn;

    public Outbox() {
        this(new Level(Levels.CURRENT, Levels.CURRENT.newest(), false));
    }

    public Outbox(Level level) {
        this.level = level;
    }

    Level level() {
        return level;
    }

    public void save(String key, Message value) {
        pending.journal().add(new Effects.Put(key, level.require(value).toByteString()));
    }

    public void erase(String prefix) {
        pending.journal().add(new Effects.Erase(prefix));
    }

    public void send(String to, PeerMessage message) {
        pending.messages().add(new Effects.Envelope(to, level.require(message)));
        checksums.merge(to, Checksums.of(message), Integer::sum);
    }

    /** Of all messages to the peer since this site started. */
    public int checksumOfSent(String to) {
        return checksums.getOrDefault(to, 0);
    }

    public void command(EngineCommand command) {
        pending.engine().add(command);
    }

    public void command(StoreCommand command) {
        pending.store().add(command);
    }

    public Effects take() {
        Effects taken = pending;
        pending = none();
        turn++;
        return taken;
    }

    /** How often the effects have been taken. */
    long turn() {
        return turn;
    }

    private static Effects none() {
        return new Effects(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
}
