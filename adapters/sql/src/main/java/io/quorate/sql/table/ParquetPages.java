package io.quorate.sql.table;

import static io.quorate.sql.table.ByteCursor.END;

import io.quorate.sql.table.ThriftStruct.MalformedException;
import java.util.Optional;
import java.util.zip.CRC32;

/** Checks the pages of a Parquet column against the checksums that their writer stored, which DuckDB ignores. */
final class ParquetPages {
    // The numbers of the fields of PageHeader in parquet.thrift.
    private static final int COMPRESSED_PAGE_SIZE = 3;
    private static final int CRC = 4;
    private static final int DATA_PAGE_HEADER = 5;
    private static final int DATA_PAGE_HEADER_V2 = 8;

    /** A field of both kinds of a data page's header. */
    private static final int NUM_VALUES = 1;

    private ParquetPages() {}

    /** What is wrong with the pages that start at the cursor, and should hold so many values. A page need have no checksum. */
    static Optional<String> damage(ByteCursor pages, long values) {
        try {
            long seen = 0;
            while (seen < values) {
                ThriftStruct header = ThriftStruct.read(pages);
                int checksum = checksum(pages, header.requireInteger(COMPRESSED_PAGE_SIZE));
                if (header.integer(CRC)
                        .filter(stored -> stored.intValue() != checksum)
                        .isPresent()) {
                    return Optional.of("a page does not match its checksum");
                }
                Optional<ThriftStruct> data =
                        header.struct(DATA_PAGE_HEADER).or(() -> header.struct(DATA_PAGE_HEADER_V2));
                seen += data.isPresent() ? data.get().requireInteger(NUM_VALUES) : 0;
            }
            return seen == values ? Optional.empty() : Optional.of("its pages hold more values than the footer says");
        } catch (MalformedException e) {
            return Optional.of("a page is missing, cut short or has a malformed header");
        }
    }

    private static int checksum(ByteCursor page, long lengthBytes) throws MalformedException {
        CRC32 checksum = new CRC32();
        for (long left = lengthBytes; left > 0; left -= page.update(checksum, left)) {
            if (page.peek() == END) {
                throw new MalformedException();
            }
        }
        return (int) checksum.getValue();
    }
}
