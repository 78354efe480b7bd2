package io.quorate.engine.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Numbers the names of one job's counters, so that a task's counter is kept in a few bytes. */
final class CounterNames {
    /** More than a job may have, since a bad machine can make up names. */
    private static final int MAX_BYTES = 4 * Limits.MAX_COUNTER_BYTES;

    private final Map<String, Integer> numbers = new HashMap<>();

    /** Any thread may unpack. */
    private final List<String> names = Collections.synchronizedList(new ArrayList<>());

    private int bytes;

    /** Two varints for each counter: its name's number and its value. Empty if there is no room for a new name. */
    Optional<ByteString> pack(List<Counter> counters) {
        if (!counters.stream().allMatch(this::add)) {
            return Optional.empty();
        }
        ByteString.Output packed = ByteString.newOutput();
        CodedOutputStream out = CodedOutputStream.newInstance(packed, 64);
        try {
            for (Counter counter : counters) {
                out.writeUInt32NoTag(numbers.get(counter.getName()));
                out.writeSInt64NoTag(counter.getValue());
            }
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Optional.of(ByteString.copyFrom(packed.toByteString().toByteArray()));
    }

    private boolean add(Counter counter) {
        if (!numbers.containsKey(counter.getName()) && bytes < MAX_BYTES) {
            numbers.put(counter.getName(), names.size());
            names.add(counter.getName());
            bytes += Limits.bytesOf(counter);
        }
        return numbers.containsKey(counter.getName());
    }

    List<Counter> unpack(ByteString packed) {
        List<Counter> counters = new ArrayList<>();
        CodedInputStream in = packed.newCodedInput();
        try {
            while (!in.isAtEnd()) {
                counters.add(Counter.newBuilder()
                        .setName(names.get(in.readUInt32()))
                        .setValue(in.readSInt64())
                        .build());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return counters;
    }
}
