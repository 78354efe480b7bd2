package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Parquet that DuckDB would misread. It cannot write such files, so they are put together from Parquet's own structures. */
class ParquetFilesTest extends TableFixture {
    private static final int PAGES = 3;

    /** A required column with one row group for each two pages, each of which holds the value once. */
    private static byte[] parquet(SchemaElement column, byte[] value, boolean secondVersion, int damagedPage)
            throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write("PAR1".getBytes(US_ASCII));
        List<RowGroup> groups = new ArrayList<>();
        for (int first = 0; first < PAGES; first += 2) {
            int start = file.size();
            int rows = Math.min(2, PAGES - first);
            for (int page = first; page < first + rows; page++) {
                Util.writePageHeader(header(value, secondVersion), file);
                file.write(value[0] ^ (page == damagedPage ? 1 : 0));
                file.write(value, 1, value.length - 1);
            }
            int length = file.size() - start;
            ColumnMetaData chunk = new ColumnMetaData(
                    column.type,
                    List.of(Encoding.PLAIN),
                    List.of(column.name),
                    CompressionCodec.UNCOMPRESSED,
                    rows,
                    length,
                    length,
                    start);
            groups.add(new RowGroup(List.of(new ColumnChunk(start).setMeta_data(chunk)), length, rows));
        }
        int footerStart = file.size();
        List<SchemaElement> schema = List.of(
                new SchemaElement("root").setNum_children(1), column.setRepetition_type(FieldRepetitionType.REQUIRED));
        Util.writeFileMetaData(new FileMetaData(1, schema, PAGES, groups), file);
        file.write(littleEndian(file.size() - footerStart));
        file.write("PAR1".getBytes(US_ASCII));
        return file.toByteArray();
    }

    private static PageHeader header(byte[] value, boolean secondVersion) {
        CRC32 checksum = new CRC32();
        checksum.update(value);
        PageHeader header = new PageHeader(
                        secondVersion ? PageType.DATA_PAGE_V2 : PageType.DATA_PAGE, value.length, value.length)
                .setCrc((int) checksum.getValue());
        Statistics statistics =
                new Statistics().setMin_value(value).setMax_value(value).setNull_count(0);
        return secondVersion
                ? header.setData_page_header_v2(
                        new DataPageHeaderV2(1, 0, 1, Encoding.PLAIN, 0, 0).setIs_compressed(false))
                : header.setData_page_header(
                        new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE).setStatistics(statistics));
    }

    private static byte[] littleEndian(int number) {
        return ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(number)
                .array();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyPageMustMatchItsChecksum(boolean secondVersion) throws Exception {
        SchemaElement column = new SchemaElement("n").setType(Type.INT32);
        Files.write(file("a.parquet"), parquet(column, littleEndian(70), secondVersion, -1));
        assertTable("", "n INTEGER", "70\n".repeat(PAGES));
        for (int page = 0; page < PAGES; page++) {
            Files.write(file("a.parquet"), parquet(column, littleEndian(70), secondVersion, page));
            assertFails("", "SELECT sum(n) FROM t", "t/a.parquet", "column n", "checksum");
        }
    }

    @Test
    void aDecimalThatIsTooWideIsRefused() throws Exception {
        Files.write(file("a.parquet"), decimals(38, 16));
        assertTable("", "amount DECIMAL(38,2)", "1.25\n".repeat(PAGES));
        Files.write(file("a.parquet"), decimals(40, 17));
        assertFails("", "SELECT sum(amount) FROM t", "t/a.parquet", "column amount", "38 digits");
        assertThat(warehouse.csv("SELECT count(*) FROM t", Cutting.USUAL)).isEqualTo(PAGES + "\n");
    }

    private static byte[] decimals(int precision, int lengthBytes) throws IOException {
        byte[] value = new byte[lengthBytes];
        value[lengthBytes - 1] = 125;
        SchemaElement column = new SchemaElement("amount")
                .setType(Type.FIXED_LEN_BYTE_ARRAY)
                .setType_length(lengthBytes)
                .setConverted_type(ConvertedType.DECIMAL)
                .setPrecision(precision)
                .setScale(2);
        return parquet(column, value, false, -1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1.25::DECIMAL(12,2) | 7::DECIMAL(18,2) | DECIMAL(18,2) | 1.25 7.00",
                "0.125::DECIMAL(4,3) | 999::DECIMAL(3,0) | DECIMAL(6,3) | 0.125 999.000",
                "1::USMALLINT | 4000000000::UINTEGER | UINTEGER | 1 4000000000",
                "-1::BIGINT | 4000000000::UINTEGER | BIGINT | -1 4000000000"
            })
    void filesMayHaveWiderDecimalsAndUnsignedIntegers(String one, String other, String type, String rows)
            throws Exception {
        warehouse.execute("COPY (SELECT " + one + " AS n) TO '" + file("a.parquet") + "'");
        warehouse.execute("COPY (SELECT " + other + " AS n) TO '" + file("b.parquet") + "'");
        assertTable("", "n " + type, rows.replace(' ', '\n') + "\n");
    }

    @Test
    void namesThatDuckDbTellsApartStayTwoColumns() throws Exception {
        warehouse.execute("COPY (SELECT 1 AS Δ, 200 AS δ) TO '" + file("a.parquet") + "'");
        assertTable("", "Δ INTEGER, δ INTEGER", "1,200\n");
    }

    /** Arrow writes a time before 1970 with negative nanoseconds. */
    @ParameterizedTest
    @CsvSource({
        "2440588, 1000, 1970-01-01 00:00:00.000001",
        "2440588, -1000000000, 1969-12-31 23:59:59",
        "5373484, 0, 9999-12-31 00:00:00",
        "5373485, 0, 10000-01-01 00:00:00",
        "0, 0, 4714-11-24 (BC) 00:00:00"
    })
    void aTimestampOfTwelveBytesIsRead(int julianDay, long nanoseconds, String shown) throws Exception {
        Files.write(file("a.parquet"), int96(julianDay, nanoseconds));
        assertTable("", "booked TIMESTAMP", (shown + "\n").repeat(PAGES));
    }

    /** Spark's days for the years 290000 and -66114, which DuckDB takes for -226413 and 2027, and one of the year 600000. */
    @ParameterizedTest
    @ValueSource(ints = {-105_862_232, -22_426_500, -1, 220_866_560})
    void oneWhoseDayWouldOverflowIsRefused(int julianDay) throws Exception {
        Files.write(file("a.parquet"), int96(julianDay, 0));
        assertFails("", "SELECT max(booked) FROM t", "t/a.parquet", "column booked", "INT96");
        assertThat(warehouse.csv("SELECT count(*) FROM t", Cutting.USUAL)).isEqualTo(PAGES + "\n");
    }

    private static byte[] int96(int julianDay, long nanoseconds) throws IOException {
        ByteBuffer value = ByteBuffer.allocate(12)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(nanoseconds)
                .putInt(julianDay);
        return parquet(new SchemaElement("booked").setType(Type.INT96), value.array(), false, -1);
    }
}
