package io.quorate.protocol.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads what the journal has synced. It throws if it cannot: "absent" would be a lie that the site acts on. */
public interface JournalReader {
    Optional<ByteString> get(String key);

    /** The rest of each key that starts with the prefix, in order. */
    List<String> keysUnder(String prefix);

    /** The same keys with their values, one at a time. The action must not read the journal. */
    void forEachUnder(String prefix, BiConsumer<String, ByteString> action);
}
