package io.quorate.bench.peers;

import com.google.common.collect.AbstractIterator;
import io.quorate.api.Bytes;
import io.quorate.api.BytesReader;
import io.quorate.api.Mapper;
import java.util.Iterator;

/**
 * One pair of the settlement job's mapper as a row for Spark SQL, which needs a bean. A map's count of rejected lines
 * is a row whose {@code setHigh} is -1 and whose {@code word} is the count.
 */
public final class ReportRow {
    private long uetrHigh;
    private long uetrLow;
    private long setHigh;
    private long setLow;
    private long word;

    /** Returns one object again and again, since Spark copies each row before it asks for the next. */
    static Iterator<ReportRow> parse(PeerJob job, Iterator<byte[]> lines) {
        Mapper mapper = job.plan().mapper().get();
        return new AbstractIterator<>() {
            private final ReportRow row = new ReportRow();
            private final Bytes line = new Bytes();
            private boolean emitted;
            private boolean finished;
            private final Emitter emitter = (key, value) -> {
                row.fill(key, value);
                emitted = true;
            };

            @Override
            protected ReportRow computeNext() {
                emitted = false;
                try {
                    while (!emitted && lines.hasNext()) {
                        byte[] bytes = lines.next();
                        mapper.map(line.view(bytes, 0, bytes.length), emitter);
                    }
                    if (!emitted && !finished) {
                        finished = true;
                        mapper.finish(emitter);
                    }
                } catch (Exception e) {
                    throw new IllegalStateException(e);
                }
                return emitted ? row : endOfData();
            }
        };
    }

    private void fill(Bytes key, Bytes value) {
        boolean rejected = key.length() == 1;
        uetrHigh = rejected ? 0 : key.longAt(0);
        uetrLow = rejected ? 0 : key.longAt(8);
        setHigh = rejected ? -1 : key.longAt(16);
        setLow = rejected ? 0 : key.longAt(24);
        word = rejected ? new BytesReader().of(value).readVarint() : value.longAt(0);
    }

    public long getUetrHigh() {
        return uetrHigh;
    }

    public void setUetrHigh(long uetrHigh) {
        this.uetrHigh = uetrHigh;
    }

    public long getUetrLow() {
        return uetrLow;
    }

    public void setUetrLow(long uetrLow) {
        this.uetrLow = uetrLow;
    }

    public long getSetHigh() {
        return setHigh;
    }

    public void setSetHigh(long setHigh) {
        this.setHigh = setHigh;
    }

    public long getSetLow() {
        return setLow;
    }

    public void setSetLow(long setLow) {
        this.setLow = setLow;
    }

    public long getWord() {
        return word;
    }

    public void setWord(long word) {
        this.word = word;
    }
}
