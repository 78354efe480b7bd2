package io.quorate.kernel;

import io.quorate.api.BytesBuilder;
import io.quorate.api.BytesReader;
import io.quorate.api.LineTally;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a scan yields for one stripe beside its pairs: see {@link TaskOutput}. */
record ScanSummary(SortedMap<String, Long> counters, Optional<LineTally> lines, Optional<List<byte[]>> reusableWith) {
    BytesBuilder writeTo(BytesBuilder out) {
        out.appendVarint(counters.size());
        counters.forEach((name, value) -> {
            // The digest covers a name's UTF-16 units, and UTF-8 would lose half of a surrogate pair.
            out.appendVarint(name.length());
            name.chars().forEach(out::appendVarint);
            out.appendLong(value);
        });
        lines.ifPresentOrElse(tally -> tally.writeTo(out.append(1)), () -> out.append(0));
        reusableWith.ifPresentOrElse(starts -> writeKeys(starts, out.append(1)), () -> out.append(0));
        return out;
    }

    static ScanSummary read(BytesReader in) {
        SortedMap<String, Long> counters = new TreeMap<>();
        for (long left = in.readVarint(); left > 0; left--) {
            char[] name = new char[(int) in.readVarint()];
            for (int index = 0; index < name.length; index++) {
                name[index] = (char) in.readVarint();
            }
            counters.put(new String(name), in.readLong());
        }
        Optional<LineTally> lines = in.readByte() == 1 ? Optional.of(LineTally.read(in)) : Optional.empty();
        return new ScanSummary(counters, lines, in.readByte() == 1 ? Optional.of(readKeys(in)) : Optional.empty());
    }

    static BytesBuilder writeKeys(List<byte[]> keys, BytesBuilder out) {
        out.appendVarint(keys.size());
        keys.forEach(key -> out.appendVarint(key.length).append(key));
        return out;
    }

    static List<byte[]> readKeys(BytesReader in) {
        List<byte[]> keys = new ArrayList<>();
        for (long left = in.readVarint(); left > 0; left--) {
            keys.add(in.readBytes().toArray());
        }
        return keys;
    }
}
