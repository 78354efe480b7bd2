package io.quorate.engine.model;

import com.google.protobuf.ByteString;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.BytesReader;
import io.quorate.api.LineTally;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a prepared map has counted in its splits. All but the first are whole files, so those without a bad line are left out.
 *
 * <pre>| the first split's tally | for each faulty file: its split's index, its tally |</pre>
 */
public record MapTallies(LineTally first, Map<Integer, LineTally> faultyBySplit) {
    /** More than a tally without reasons takes. */
    private static final int MAX_TALLY_BYTES = 1_024;

    public static ByteString write(List<LineTally> bySplit) {
        BytesBuilder out = bySplit.get(0).withoutReasons().writeTo(new BytesBuilder());
        for (int split = 1; split < bySplit.size(); split++) {
            if (bySplit.get(split).bad() > 0) {
                bySplit.get(split).withoutReasons().writeTo(out.appendVarint(split));
            }
        }
        return ByteString.copyFrom(out.toArray());
    }

    /** Empty if there are none, or the job or its machine has made them up. */
    public static Optional<MapTallies> read(ByteString written, int splits) {
        if (written.isEmpty() || written.size() > (long) MAX_TALLY_BYTES * splits) {
            return Optional.empty();
        }
        try {
            BytesReader in = new BytesReader().of(Bytes.of(written.toByteArray()));
            LineTally first = LineTally.read(in).withoutReasons();
            Map<Integer, LineTally> faulty = new HashMap<>();
            while (in.hasMore()) {
                long split = in.readVarint();
                if (split < 1 || split >= splits) {
                    return Optional.empty();
                }
                faulty.put((int) split, LineTally.read(in).withoutReasons());
            }
            return Optional.of(new MapTallies(first, faulty));
        } catch (RuntimeException malformed) {
            return Optional.empty();
        }
    }
}
