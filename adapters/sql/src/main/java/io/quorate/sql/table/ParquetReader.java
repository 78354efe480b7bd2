package io.quorate.sql.table;

import static io.quorate.sql.SqlText.identifier;
import static io.quorate.sql.SqlText.literal;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.api.InvalidInputException;
import io.quorate.api.RawSplit;
import io.quorate.sql.DuckDb;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSchema.FileFormat;
import io.quorate.sql.TableSource;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Parquet. A split has the row groups that start in it. DuckDB reads a sparse copy of the file, which holds the footer and
 * the wanted columns of those row groups. A page that ran into a hole would read zeros, so no column's copy ends
 * before the next column starts, whatever length the footer gives it.
 */
final class ParquetReader implements FormatReader {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    /** The footer's length, and the magic again. */
    private static final int TRAILER_BYTES = 8;

    private static final String ROW_NUMBER = "file_row_number";

    private final DuckDb db;
    private final RawSplit split;
    private final Path copy;
    private final String rows;

    ParquetReader(DuckDb db, RawSplit split) {
        this.db = db;
        this.split = split;
        this.copy = db.file("split.parquet");
        this.rows = "read_parquet(" + literal(copy) + ", hive_partitioning = false, can_have_nan = true)";
    }

    /** In a text that starts with the magic, no control character follows it. */
    static boolean recognises(RawSplit file) {
        byte[] start = ByteCursor.bytesAt(file, 0, MAGIC.length + 1);
        return start.length > MAGIC.length
                && Arrays.equals(start, 0, MAGIC.length, MAGIC, 0, MAGIC.length)
                && (endsWithMagic(file) || (start[MAGIC.length] > '\r' && start[MAGIC.length] < ' '));
    }

    private static boolean endsWithMagic(RawSplit file) {
        return Arrays.equals(ByteCursor.bytesAt(file, file.fileLengthBytes() - MAGIC.length, MAGIC.length), MAGIC);
    }

    @Override
    public TableSchema describe(TableSource source) throws IOException, SQLException {
        if (!source.declared().isEmpty()) {
            throw new InvalidInputException(split.path() + " is Parquet, which has its own types; leave out --columns");
        }
        copyFooter();
        long count = Long.parseLong(db.value("SELECT num_rows FROM parquet_file_metadata(" + literal(copy) + ")"));
        return new TableSchema(FileFormat.PARQUET, "", false, db.describe("FROM " + rows), List.of(), count);
    }

    @Override
    public Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException {
        copyFooter();
        // A stored column of this name hides DuckDB's own, so the first split reads such a file whole.
        boolean splits = TableColumn.find(table.schema().stored(), ROW_NUMBER).isEmpty();
        List<TableColumn> ofFile = db.describe("FROM " + rows);
        Set<String> oldTimestamps = new LinkedHashSet<>();
        long firstRow = 0;
        long ownRows = 0;
        long startBytes = 0;
        for (List<ColumnChunk> group : rowGroups()) {
            // Never decreasing, so that a split's row groups follow each other whatever the footer says.
            startBytes =
                    splits ? Math.max(startBytes, Math.min(group.get(0).startBytes, split.fileLengthBytes() - 1)) : 0;
            boolean isOwn = startBytes >= split.offsetBytes() && startBytes < split.offsetBytes() + split.lengthBytes();
            firstRow += startBytes < split.offsetBytes() ? group.get(0).rows : 0;
            ownRows += isOwn ? group.get(0).rows : 0;
            for (ColumnChunk chunk : group) {
                if (TableColumn.find(columns, chunk.column).isPresent()) {
                    if (isOwn) {
                        requireExactType(chunk, ofFile);
                        copy(chunk.startBytes, chunk.lengthBytes);
                        requireSoundPages(chunk);
                        if (chunk.physicalType.equals(Int96Days.TYPE)) {
                            oldTimestamps.add(chunk.column);
                        }
                    }
                    // DuckDB may ask a row group's Bloom filter before it looks at its row numbers.
                    copy(chunk.filterStartBytes, chunk.filterLengthBytes);
                }
            }
        }
        String select = "SELECT " + FormatReader.selectList(columns, column -> "file." + identifier(column.name()))
                + " FROM " + rows + " AS file";
        String range = " WHERE " + ROW_NUMBER + " >= " + firstRow + " AND " + ROW_NUMBER + " < " + (firstRow + ownRows);
        if (!oldTimestamps.isEmpty()) {
            requireReadableDays(oldTimestamps, rows + (splits ? range : ""));
        }
        return ownRows == 0 ? Optional.empty() : Optional.of(splits ? select + range : select);
    }

    /** DuckDB offers a decimal that is too wide for it as a DOUBLE, and gets even small values of it wrong. */
    private void requireExactType(ColumnChunk chunk, List<TableColumn> ofFile) {
        if (!chunk.physicalType.equals("DOUBLE") && ofFile.contains(new TableColumn(chunk.column, "DOUBLE"))) {
            throw new InvalidInputException(split.path() + ": column " + chunk.column + " is a decimal of more than 38"
                    + " digits, which cannot be read exactly; write it with at most 38, or as text");
        }
    }

    /** Meanwhile, the copy has a second footer after its own. */
    private void requireReadableDays(Set<String> columns, String ownRows) throws IOException, SQLException {
        try (RandomAccessFile target = new RandomAccessFile(copy.toFile(), "rw")) {
            byte[] footer = Int96Days.footerShowingBytes(split, footerStart(), split.fileLengthBytes() - TRAILER_BYTES);
            target.seek(split.fileLengthBytes());
            target.write(footer);
            target.writeInt(Integer.reverseBytes(footer.length));
            target.write(MAGIC);
            for (String column : columns) {
                if (Boolean.parseBoolean(
                        db.value("SELECT bool_or(" + Int96Days.overflows(column) + ") FROM " + ownRows))) {
                    throw new InvalidInputException(
                            split.path() + ": column " + column + " has a timestamp before 4714 BC"
                                    + " or after the year 293000, which cannot be read as INT96; write it as INT64");
                }
            }
            target.setLength(split.fileLengthBytes());
        } catch (ThriftStruct.MalformedException e) {
            throw damaged();
        }
    }

    /** A column that can be read is not nested, so it has one value for each row. */
    private void requireSoundPages(ColumnChunk chunk) {
        ByteCursor pages = new ByteCursor(split, chunk.startBytes, chunk.startBytes + chunk.lengthBytes);
        Optional<String> damage = ParquetPages.damage(pages, chunk.rows);
        if (damage.isPresent()) {
            throw new InvalidInputException(split.path() + " is damaged in column " + chunk.column + ": " + damage.get()
                    + "; deliver it again");
        }
    }

    private record ColumnChunk(
            String column,
            String physicalType,
            long rows,
            long startBytes,
            long lengthBytes,
            long filterStartBytes,
            long filterLengthBytes) {}

    private Collection<List<ColumnChunk>> rowGroups() throws SQLException {
        // Older writers give no length for a Bloom filter. It ends before the next one starts.
        String filterLength =
                "coalesce(bloom_filter_length, lead(bloom_filter_offset) OVER (ORDER BY bloom_filter_offset)"
                        + " - bloom_filter_offset, " + split.fileLengthBytes() + " - bloom_filter_offset, 0)";
        String start = "coalesce(least(nullif(dictionary_page_offset, 0), nullif(data_page_offset, 0)), 0)";
        String length = "greatest(total_compressed_size, coalesce(first_value(" + start + ") OVER (ORDER BY " + start
                + " RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING), " + split.fileLengthBytes() + ") - " + start
                + ")";
        SortedMap<Long, List<ColumnChunk>> groups = new TreeMap<>();
        for (List<String> row : db.rows("SELECT path_in_schema, type, row_group_id, row_group_num_rows, "
                + start + ", " + length + ","
                + " coalesce(bloom_filter_offset, 0), " + filterLength + " FROM parquet_metadata(" + literal(copy)
                + ") ORDER BY row_group_id, column_id")) {
            long[] numbers = row.stream().skip(2).mapToLong(Long::parseLong).toArray();
            groups.computeIfAbsent(numbers[0], group -> new ArrayList<>())
                    .add(new ColumnChunk(
                            row.get(0), row.get(1), numbers[1], numbers[2], numbers[3], numbers[4], numbers[5]));
        }
        return groups.values();
    }

    private void copyFooter() throws IOException {
        long start = footerStart();
        Files.deleteIfExists(copy);
        copy(0, MAGIC.length);
        copy(start, split.fileLengthBytes() - start);
    }

    private long footerStart() {
        long trailerStart = split.fileLengthBytes() - TRAILER_BYTES;
        if (trailerStart < MAGIC.length || !endsWithMagic(split)) {
            throw damaged();
        }
        long footerBytes =
                Integer.toUnsignedLong(ByteBuffer.wrap(ByteCursor.bytesAt(split, trailerStart, Integer.BYTES))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .getInt());
        return trailerStart - footerBytes;
    }

    private void copy(long startBytes, long lengthBytes) throws IOException {
        if (lengthBytes == 0) {
            return;
        }
        if (startBytes < 0 || lengthBytes < 0 || lengthBytes > split.fileLengthBytes() - startBytes) {
            throw damaged();
        }
        try (RandomAccessFile target = new RandomAccessFile(copy.toFile(), "rw")) {
            target.seek(startBytes);
            ByteCursor.copy(split, startBytes, startBytes + lengthBytes, target);
        }
    }

    private InvalidInputException damaged() {
        return new InvalidInputException(
                split.path() + " starts as Parquet, but is cut short or damaged; deliver it again");
    }
}
