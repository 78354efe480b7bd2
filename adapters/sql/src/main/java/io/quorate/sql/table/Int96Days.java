package io.quorate.sql.table;

import static io.quorate.sql.SqlText.identifier;

import io.quorate.api.RawSplit;
import io.quorate.sql.table.ThriftStruct.MalformedException;
import java.io.ByteArrayOutputStream;
import java.util.Optional;

/**
 * A timestamp of Parquet's type INT96 has eight bytes of nanoseconds and four of a Julian day. DuckDB lets a negative or very
 * late day overflow into any other, so only the stored bytes can show one. It gives those under another footer.
 */
final class Int96Days {
    static final String TYPE = "INT96";

    /** In the year 293719. No number of nanoseconds takes it past DuckDB's last microsecond. */
    private static final int LAST_DAY = 109_000_000;

    // From parquet.thrift: a field of FileMetaData, one of SchemaElement, and a value of that.
    private static final int SCHEMA = 2;
    private static final int ELEMENT_TYPE = 1;
    private static final long INT96 = 3;

    /** The fields type = FIXED_LEN_BYTE_ARRAY and type_length = 12 with their numbers. Of a repeated field, the last counts. */
    private static final byte[] TWELVE_BYTES = {5, 2, 14, 5, 4, 24};

    private Int96Days() {}

    /** The footer between these places, with each such column as a BLOB. */
    static byte[] footerShowingBytes(RawSplit file, long startBytes, long endBytes) throws MalformedException {
        ByteCursor in = new ByteCursor(file, startBytes, endBytes);
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        long copied = startBytes;
        for (long left = ThriftStruct.enterList(in, SCHEMA); left > 0; left--) {
            if (ThriftStruct.read(in).integer(ELEMENT_TYPE).equals(Optional.of(INT96))) {
                long stop = in.position() - 1;
                footer.writeBytes(ByteCursor.bytesAt(file, copied, Math.toIntExact(stop - copied)));
                footer.writeBytes(TWELVE_BYTES);
                copied = stop;
            }
        }
        footer.writeBytes(ByteCursor.bytesAt(file, copied, Math.toIntExact(endBytes - copied)));
        return footer.toByteArray();
    }

    /** SQL for whether DuckDB would misread the timestamp whose bytes the column shows. */
    static String overflows(String column) {
        String hex = "hex(" + identifier(column) + ")";
        return "('0x' || " + hex + "[23:24] || " + hex + "[21:22] || " + hex + "[19:20] || " + hex
                + "[17:18])::BIGINT > " + LAST_DAY;
    }
}
