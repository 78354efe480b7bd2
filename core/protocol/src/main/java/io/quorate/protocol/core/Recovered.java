package io.quorate.protocol.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The journal as it was found at start. The shell leaves out what the {@link Archive} reads on demand. */
public record Recovered(SortedMap<String, ByteString> entries) implements JournalReader {
    @Override
    public Optional<ByteString> get(String key) {
        return Optional.ofNullable(entries.get(key));
    }

    @Override
    public List<String> keysUnder(String prefix) {
        List<String> keys = new ArrayList<>();
        forEachUnder(prefix, (key, value) -> keys.add(key));
        return keys;
    }

    @Override
    public void forEachUnder(String prefix, BiConsumer<String, ByteString> action) {
        entries.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((key, value) -> action.accept(key.substring(prefix.length()), value));
    }

    public <T> Optional<T> read(String key, Parser<T> parser) {
        return get(key).map(value -> parse(key, value, parser));
    }

    /** The entries whose keys start with the prefix, by the rest of their keys. */
    public <T> SortedMap<String, T> readAll(String prefix, Parser<T> parser) {
        SortedMap<String, T> found = new TreeMap<>();
        forEachUnder(prefix, (key, value) -> found.put(key, parse(prefix + key, value, parser)));
        return found;
    }

    static <T> T parse(String key, ByteString value, Parser<T> parser) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "journal entry " + key + " is damaged; move the journal away and restart to catch up from peers",
                    e);
        }
    }
}
