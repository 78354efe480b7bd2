package io.quorate.protocol.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The journal as it was found at start. */
public record Recovered(SortedMap<String, ByteString> entries) {

    public <T> Optional<T> read(String key, Parser<T> parser) {
        return Optional.ofNullable(entries.get(key)).map(value -> parse(key, value, parser));
    }

    /** The entries whose keys start with the prefix, by the rest of their keys. */
    public <T> SortedMap<String, T> readAll(String prefix, Parser<T> parser) {
        SortedMap<String, T> found = new TreeMap<>();
        entries.subMap(prefix, prefix + Character.MAX_VALUE)
                .forEach((key, value) -> found.put(key.substring(prefix.length()), parse(key, value, parser)));
        return found;
    }

    private static <T> T parse(String key, ByteString value, Parser<T> parser) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(
                    "journal entry " + key + " is damaged; move the journal away and restart to catch up from peers",
                    e);
        }
    }
}
