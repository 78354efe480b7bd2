package io.quorate.kernel;

import io.quorate.api.PairForm;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Packs the records of one piece by a {@link PairForm}, for {@link Unpacker}. The piece brings its own form and
 * dictionaries, so that any process can read it alone. A piece may have only a dozen records, so every byte of these counts.
 *
 * <pre>
 * piece   | key's words (4 bits), value's (4 bits) | block ... |
 * block   | records of the form (varint) | length of the others (varint) | column ... | the others, as they are |
 * column  up to eight bytes of each record of the form, from the record's end to its start
 *         | 0 (5 bits), width - 1 (3 bits) | the values |, or what a {@link FieldCoder} writes
 * </pre>
 *
 * A piece's checksum covers the records as they were hashed. So it finds an error of these classes as it does a flip.
 */
final class Packer {
    /** Only a long record makes a piece so large. */
    static final int MOST_BYTES = 512 * 1024;

    /** Of a column's first byte. */
    static final int WIDTH_BITS = 3;

    /** For two varints. */
    private static final int BLOCK_HEADER_BYTES = 10;

    /** @param coder null unless the column is a field */
    private record Column(int place, int width, FieldCoder coder) {}

    private final PairLoops loops;
    private final int words;
    private final int header;
    private final int recordBytes;
    private final Column[] columns;
    private final Cursor other = new Cursor();

    private byte[] packed = {};
    private int length;

    Packer(PairForm form) {
        this.loops = PairLoops.of(form.width());
        this.words = form.width().keyWords() << 4 | form.width().valueWords();
        this.header = Records.headerOf(form.width());
        this.recordBytes = Records.size(form.width());
        List<Column> all = new ArrayList<>();
        int place = 2;
        for (PairForm.Field field : form.fields()) {
            int width = field.end() - field.start();
            addPlainColumns(place, 2 + field.start(), all);
            all.add(0, new Column(2 + field.start(), width, new FieldCoder(width, form.width())));
            place = 2 + field.end();
        }
        addPlainColumns(place, recordBytes, all);
        this.columns = all.toArray(Column[]::new);
    }

    private static void addPlainColumns(int start, int end, List<Column> all) {
        for (int place = start; place < end; place += Long.BYTES) {
            all.add(0, new Column(place, Math.min(Long.BYTES, end - place), null));
        }
    }

    /** With room for a {@link Trailer} after what {@link #pack} has written. */
    byte[] packed() {
        return packed;
    }

    /** Returns the packed length, or at least {@code end} if packing gains nothing. Eight bytes must follow the records. */
    int pack(byte[] records, int end) {
        if (end > MOST_BYTES) {
            return end;
        }
        length = 0;
        reserve(1);
        packed[length++] = (byte) words;
        for (int start = 0; start < end && length < end; ) {
            int count = loops.countAlike(header, records, start, end, end);
            int formEnd = start + count * recordBytes;
            int othersEnd = formEnd;
            while (othersEnd < end
                    && (Records.headerAt(records, othersEnd) != header || othersEnd > end - recordBytes)) {
                other.moveTo(records, othersEnd);
                othersEnd = other.end();
            }
            if (othersEnd > end || (formEnd == 0 && othersEnd == end)) {
                return end;
            }
            addBlock(records, start, count, othersEnd - formEnd);
            start = othersEnd;
        }
        return length;
    }

    private void addBlock(byte[] records, int start, int count, int othersBytes) {
        reserve(BLOCK_HEADER_BYTES + columns.length + count * recordBytes + othersBytes);
        length = Records.writeVarint(othersBytes, packed, Records.writeVarint(count, packed, length));
        for (int index = 0; index < columns.length && count > 0; index++) {
            Column column = columns[index];
            int first = start + column.place;
            int end = column.coder == null ? length : column.coder.write(records, first, count, packed, length);
            length = end > length ? end : writePlain(records, first, column.width, count);
        }
        if (othersBytes > 0) {
            System.arraycopy(records, start + count * recordBytes, packed, length, othersBytes);
            length += othersBytes;
        }
    }

    /** Returns where the column ends. What it writes beyond a value is overwritten next. */
    private int writePlain(byte[] records, int first, int width, int count) {
        packed[length] = (byte) (width - 1);
        loops.copyToColumn(records, first, width, count, packed, length + 1);
        return length + 1 + count * width;
    }

    private void reserve(int bytes) {
        int needed = length + bytes + Trailer.BYTES;
        if (needed > packed.length) {
            packed = Arrays.copyOf(packed, needed + needed / 2);
        }
    }
}
