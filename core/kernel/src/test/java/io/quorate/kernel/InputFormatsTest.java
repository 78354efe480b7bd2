package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.SplitMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import net.jpountz.lz4.LZ4Factory;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mapper of lines and a mapper of splits get all of a file's content exactly once, or the job fails. Text is Latin-1. */
class InputFormatsTest extends InputFixture {
    private static final List<String> COMPRESSIONS = List.of("gzip", "bzip2", "zstd", "xz", "LZ4", "deflate");

    static List<String> compressions() {
        return COMPRESSIONS;
    }

    @ParameterizedTest
    @MethodSource("compressions")
    void aCompressedFileIsReadOnceWhateverItsNameAndSize(String compression) throws Exception {
        for (String name : List.of("a.csv", "a.GZ", "a.csv.xz")) {
            assertReads(name, pack(compression, LINES), LINES);
        }
        for (int length : List.of(0, 1, 4 * 65_536 - 1, 4 * 65_536, 4 * 65_536 + 1)) {
            String lines = length == 0 ? "" : LINES.substring(0, length - 1) + "\n";
            assertReads("a", pack(compression, lines), lines);
        }
        assertThat(read(ofLines, "a", pack(compression, "a\n\nb"))).isEqualTo("a\n\nb\n");
    }

    @ParameterizedTest
    @MethodSource("compressions")
    void everyMemberAndEveryLayerIsDecoded(String compression) throws Exception {
        String members = pack(compression, "one\ntw") + pack(compression, "") + pack(compression, "o\n");
        assertReads("a", members, "one\ntwo\n");
        assertReads("a.gz", pack("gzip", members), "one\ntwo\n");
        assertRefused("a", pack("gzip", pack("gzip", pack("gzip", members))), "more than 3 times");
    }

    /** Lines, members and the content itself end at, just before and just after the edges of the reader's buffer. */
    @Test
    void decodedLinesAreThoseOfThePlainFileWhereverTheyEnd() throws Exception {
        Mapper mapper = new Mapper() {
            @Override
            public void map(Bytes line, Context context) {
                seen.append(Tasks.text(line)).append('\n');
            }

            @Override
            public void skipLongLine(Context context) {
                seen.append("too long\n");
            }
        };
        for (int seed = 0; seed < Integer.getInteger("seeds", 60); seed++) {
            Random random = new Random(seed);
            int longest = List.of(10, 65_536, 4 * 65_536, 1 << 20).get(random.nextInt(4));
            option = plan -> plan.longestLine(longest);
            splitBytes = 50 << random.nextInt(12);
            StringBuilder text = new StringBuilder();
            for (int left = random.nextInt(8); left > 0; left--) {
                int toEdge = 65_536 * random.nextInt(1, 9) - text.length() % (4 * 65_536);
                int length = List.of(0, longest, toEdge).get(random.nextInt(3)) + random.nextInt(-2, 2);
                text.append(Character.toString('a' + left).repeat(Math.max(0, length)));
                text.append(left > 1 || random.nextBoolean() ? "\n" : "");
            }
            String compression = COMPRESSIONS.get(random.nextInt(COMPRESSIONS.size()));
            int cut = random.nextInt(text.length() + 1);
            String stored = pack(compression, text.substring(0, cut))
                    + pack(compression, "").repeat(random.nextInt(3))
                    + pack(compression, text.substring(cut))
                    + pack(compression, "").repeat(random.nextInt(2));
            String expected = text.toString()
                    .lines()
                    .map(line -> (line.length() > longest ? "too long" : line) + "\n")
                    .collect(Collectors.joining());

            assertThat(read(mapper, "a", stored).equals(expected))
                    .as("seed %s", seed)
                    .isTrue();
            assertThat(read(ofSplits, "a", stored).contentEquals(text))
                    .as("seed %s", seed)
                    .isTrue();
        }
    }

    @Test
    void skippableFramesOfZstdAreSkipped() throws Exception {
        String skippable = "P*M\u0018\4\0\0\0size";
        assertReads("a", skippable + pack("zstd", "one\n") + skippable + pack("zstd", "two\n"), "one\ntwo\n");
        for (int length = 1; length < skippable.length(); length++) {
            assertRefused("a", pack("zstd", "one\n") + skippable.substring(0, length), "cannot be decoded");
        }
    }

    @Test
    void linesThatADecoderWouldSkipFailTheJob() throws Exception {
        String lines = LINES.substring(0, 2_000);
        String frame = "P*M\u0018" + littleEndian(lines.length(), 4) + lines;
        assertRefused("a", "P*M\u0018\2\0\0\0a\n", "no frame with data");
        for (String stored : List.of(frame, frame + pack("zstd", ""), pack("zstd", "one\n") + frame)) {
            assertRefused("a", stored, "decoding would skip");
        }
        String extra = littleEndian(lines.length() + 4, 2) + "AB" + littleEndian(lines.length(), 2) + lines;
        for (String member : List.of(gzipWith(8, lines + "\0"), gzipWith(16, lines + "\0"), gzipWith(4, extra))) {
            assertRefused("a", member, "decoding would skip");
            assertRefused("a", pack("gzip", "one\n") + member, "decoding would skip");
        }
        assertReads("a", gzipWith(8, "the long name of a bank's file of 2027-01-05.csv\0"), "");
        assertReads("a", gzipWith(4, "\6\0BC\2\0\n\n"), "");
    }

    @Test
    void aCommentOfGzipMayHaveLinesUnlessTheyAreRecords() throws Exception {
        for (String comment : List.of(
                "Exported by the nightly batch of 2027-01-05\n",
                "Exported by the nightly batch.\r\nDo not edit.\r\n")) {
            assertReads("a", gzipWith(16, comment + "\0") + pack("gzip", "one\n"), "one\n");
        }
        assertRefused("a", gzipWith(16, RECORD + "\0"), "decoding would skip");
    }

    /** A member without content, with the field of its header that this flag announces. */
    private static String gzipWith(int flag, String field) throws IOException {
        String empty = pack("gzip", "");
        return empty.substring(0, 3) + (char) flag + empty.substring(4, 10) + field + empty.substring(10);
    }

    private static String littleEndian(int number, int bytes) {
        return bytes == 0 ? "" : (char) (number & 0xFF) + littleEndian(number >> 8, bytes - 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "bzip2", "zstd", "xz", "LZMA", "LZ4", "zip", "deflate"})
    void compressedDataThatWasAppendedToTextFailsTheJob(String compression) throws Exception {
        // A header may hold a LF: here in gzip's time.
        String packed = pack(compression, "last\n").replace("\u008b\b\0\0", "\u008b\b\0\n");
        splitBytes = 1 << 20;
        assertRefused("a", RECORD + packed, "compressed data after lines");
        option = Plan::byteLines;
        for (int before : List.of(0, 1, 2, 5, 12, 20, 200_000, 4 * 65_536 - 2)) {
            String text = LINES.substring(0, 4 * 65_536 - before - 1) + "\n";
            assertRefused("a", text + packed, "compressed data after lines");
            assertRefused("a", pack("zstd", text + packed + "\nmore\n"), "compressed data after lines");
        }
        String inAField = "a,b," + packed.replace('\n', ' ') + "\nBZh91AY&SY is the start of bzip2\n\u001f\u008b\b\n";
        assertReads("a", inAField, inAField);
        option = Plan::rawInput;
        assertThat(read(ofLines, "a", "first\n" + packed)).startsWith("first\n");
    }

    @Test
    void aLineThatOnlyStartsWithASignatureIsTextButEveryRealHeaderOfZstdIsFound() throws Exception {
        for (String start : List.of("(\u00b5/\u00fd", "(\u00b5/\u00fd$", "\u00fd7zXZ\0", "P*M\u0018\4\0\0\0")) {
            String text = "first\n" + start + "and some more dirt\n" + start + "\nan ordinary line\n";
            option = start.endsWith("\0") ? Plan::byteLines : plan -> plan;
            assertReads("a", text, text);
        }
        byte[] noise = new byte[300_000];
        new Random(0).nextBytes(noise);
        for (byte[] content : List.of(new byte[0], new byte[1], new byte[300], new byte[3 << 20], noise)) {
            for (int level : List.of(1, 19)) {
                String frame = new String(Zstd.compress(content, level), ISO_8859_1);
                assertRefused("a", "first\n" + frame, "compressed data after lines");
            }
        }
    }

    @Test
    void linesAreNotTakenForTarEvenIfTheyHoldItsSignatureAndChecksum() throws Exception {
        option = Plan::byteLines;
        String signed =
                "x".repeat(100) + "0000644\0" + "x".repeat(149) + "ustar  \0\n" + LINES.substring(0, 600) + "\n";
        assertReads("a.csv", signed, signed);

        String record = "00000000-9a47-4d06-b5e1-0c7d2a96f3b8,BK01DEFF,BK01DEFF,BK02GB2L,EUR,5,2027-01-05,NEW,,,";
        String line = record + signed.substring(record.length(), 148) + " ".repeat(8) + signed.substring(156);
        String checksum = "%06o\0 ".formatted(line.chars().limit(512).sum());
        String summed = line.substring(0, 148) + checksum + line.substring(156);
        assertReads("a.csv", summed, summed);
    }

    @ParameterizedTest
    @MethodSource("compressions")
    void aFileThatIsCutAnywhereInAMemberFailsTheJob(String compression) throws Exception {
        String first = pack(compression, LINES.substring(0, 600));
        String whole = first + pack(compression, "last\n");
        String name = "bank." + compression;
        for (int length = 1; length < whole.length(); length++) {
            if (length != first.length()) {
                assertRefused(name, whole.substring(0, length), "cannot be decoded as " + compression);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("compressions")
    void damageOrTrailingBytesFailTheJob(String compression) throws Exception {
        String whole = pack(compression, LINES);
        for (String tail : List.of("\n", "x", "a line that was appended\n")) {
            assertRefused("a", whole + tail, "cannot be decoded");
        }
        for (int place : List.of(whole.length() / 2, whole.length() - 3)) {
            char[] damaged = whole.toCharArray();
            damaged[place] = (char) (damaged[place] ^ 4);
            assertRefused("a", new String(damaged), "cannot be decoded");
        }
    }

    @Test
    void everyWindowOfZstdIsReadAndALargerOneIsRefusedOnEveryMachine() throws Exception {
        char[] zstd = pack("zstd", LINES).toCharArray();
        zstd[5] = (31 - 10) << 3;
        assertReads("a", new String(zstd), LINES);
        zstd[5] = (32 - 10) << 3;
        assertRefused("a.zst", new String(zstd), "too much memory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "bz2", "zst", "xz", "lz4", "deflate", "zip", "snappy"})
    void aFileOfNoBytesHasNoLines(String suffix) throws Exception {
        assertReads("a." + suffix, "", "");
    }

    @Test
    void zerosMayPadGzipButNotStandBetweenMembers() throws Exception {
        String padded = pack("gzip", "one\n") + "\0".repeat(700);
        assertReads("a", padded, "one\n");
        assertRefused("a", padded + pack("gzip", "two\n"), "follow the zeros");
    }

    @Test
    void lz4MayHaveLinkedBlocksAndSkippableFramesButNoLinesInThose() throws Exception {
        String lines = RECORD.repeat(800);
        ByteArrayOutputStream linked = new ByteArrayOutputStream();
        try (OutputStream out = new FramedLZ4CompressorOutputStream(
                linked,
                new FramedLZ4CompressorOutputStream.Parameters(
                        FramedLZ4CompressorOutputStream.BlockSize.K64, true, true, true))) {
            out.write(lines.getBytes(ISO_8859_1));
        }
        String skippable = "Q*M\u0018\4\0\0\0size";
        assertReads("a", skippable + linked.toString(ISO_8859_1) + skippable, lines);
        String hiding = "P*M\u0018" + littleEndian(RECORD.length(), 4) + RECORD;
        assertRefused("a", pack("LZ4", "one\n") + hiding, "decoding would skip");
    }

    @Test
    void deflateThatNeedsADictionaryIsNotTakenForEmpty() {
        assertRefused("a.deflate", "x\u00bb\0\0\0\1K\u00e4\2\0\0\u00ce\0l", "needs a dictionary");
    }

    @Test
    void theOneFileOfAZipIsReadBesideFoldersAndTheFindersFiles() throws Exception {
        assertReads("a", pack("zip", LINES), LINES);
        assertReads("a.zip", zip(), "");
        assertReads("a", zip("day/", "", "day/a", LINES, "day/.DS_Store", "\0\1", "__MACOSX/day/._a", "\0\5"), LINES);
        assertReads("a.zip.gz", pack("gzip", zip("a.gz", pack("gzip", LINES))), LINES);
        assertRefused("a", zip("one.csv", "1\n", "two.csv", "2\n"), "several files, such as one.csv and two.csv");
        assertRefused("a", zip("one.csv", "1\n", "day/", "2\n"), "several files");
    }

    @Test
    void aJobWithRawInputIsLeftToReadAnArchiveItself() throws Exception {
        option = Plan::rawInput;
        SplitMapper decoding =
                (split, context) -> ofSplits.mapSplit(split.decoded().orElseThrow(), context);
        String archive = zip("one.csv", "1\n", "two.csv", "2\n");
        assertThat(read(decoding, "a.zip", archive)).isEqualTo(archive);
        assertThatThrownBy(() -> read((SplitMapper) (split, context) -> split.requireText(), "a.zip", archive))
                .hasMessageContaining("a.zip is compressed with zip");
    }

    @Test
    void aZipThatIsCutDamagedOrFollowedByAnythingFailsTheJob() throws Exception {
        for (String whole : List.of(zip("a", RECORD), pack("zip", RECORD), zip("a", RECORD, "b", RECORD))) {
            for (int length = 1; length < whole.length(); length++) {
                assertRefused("a.zip", whole.substring(0, length), "cannot be decoded as zip");
            }
            for (String tail : List.of("\n", RECORD, whole, LINES)) {
                assertRefused("a", whole + tail, "cannot be decoded as zip");
            }
        }
        assertRefused("a", zip() + RECORD, "cannot be decoded as zip");
        assertRefused("a", zip("a", RECORD).replace("EUR", "USD"), "checksum");
    }

    @Test
    void aZipWhoseStartIsDamagedOrLostIsNotReadWithoutItsFirstFile() throws Exception {
        for (String whole : List.of(zip("a", RECORD), pack("zip", RECORD), zip("a", RECORD, "b", RECORD))) {
            assertRefused("a.zip", "Q" + whole.substring(1), "its start is damaged");
            assertRefused("a.zip", "\0".repeat(40) + whole.substring(40), "its start is damaged");
            assertRefused("a.zip", whole.substring(5), "its start is damaged");
        }
        assertReads("a.zip", "PK00" + zip("a", RECORD), RECORD);
    }

    /** It was made by {@code zip -0 - a | cat}. */
    @Test
    void aStoredZipThatWasWrittenToAPipeIsRead() {
        assertReadsOneLine(
                "a.zip",
                "UEsDBAoACAAAAFtxKF4AAAAAAgAAAAIAAAABAAAAYWEKUEsHCAeh6t0CAAAAAgAAAFBLAQIeAwoACAAAAFtxKF4HoerdAgAAAAIA"
                        + "AAABAAAAAAAAAAAAAACkgQAAAABhUEsFBgAAAAABAAEALwAAADEAAAAAAA==");
    }

    /** They were made by {@code lz4 -l} and {@code xz -F lzma}. */
    @Test
    void theOldFormatsOfLz4AndXzAreRead() {
        assertReadsOneLine("a.lz4", "AiFMGAMAAAAgYQo=");
        assertReadsOneLine("a.lzma", "XQAAgAD//////////wAwgpz/////8AAAAA==");
    }

    @Test
    void aFileOfLzmaHasOneWholeMember() throws Exception {
        assertReads("a", pack("LZMA", LINES), LINES);
        String whole = pack("LZMA", RECORD);
        for (int length = 1; length < whole.length(); length++) {
            assertRefused("a.lzma", whole.substring(0, length), "cannot be decoded as LZMA");
        }
        for (String tail : List.of("\n", RECORD, whole)) {
            assertRefused("a", whole + tail, "other bytes follow its end");
        }
    }

    @Test
    void aLegacyFrameOfLz4EndsOnlyBetweenBlocks() throws Exception {
        String signature = "\2!L\u0018";
        String first = signature + legacyBlock(LINES);
        assertReads("a", signature, "");
        assertReads("a", first + legacyBlock(RECORD) + first + pack("LZ4", RECORD), (LINES + RECORD).repeat(2));
        String last = legacyBlock(RECORD);
        for (int length = 1; length < last.length(); length++) {
            assertRefused("a.lz4", signature + last + last.substring(0, length), "cannot be decoded as legacy LZ4");
        }
        for (String tail : List.of("\n", RECORD, "\0".repeat(8))) {
            assertRefused("a", first + tail, "cannot be decoded as legacy LZ4");
        }
        assertRefused("a", RECORD + signature + last, "compressed data after lines");
    }

    private static String legacyBlock(String content) {
        byte[] block = LZ4Factory.safeInstance().fastCompressor().compress(content.getBytes(ISO_8859_1));
        return littleEndian(block.length, 4) + new String(block, ISO_8859_1);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 8})
    void aStoredEntryFromAPipeEndsOnlyAtItsOwnDescriptor(int sizeBytes) throws Exception {
        option = Plan::byteLines;
        String imitation = RECORD + "a,PK\7\b" + "\0".repeat(20) + "PK\1\2PK\3\4\n";
        for (String content : List.of("", LINES, imitation.repeat(600))) {
            assertReads("a", pipedZip(content, sizeBytes), content);
        }
        String whole = pipedZip(RECORD, sizeBytes);
        for (int length = 1; length < whole.length(); length++) {
            assertRefused("a.zip", whole.substring(0, length), "cannot be decoded as zip");
        }
        assertRefused("a", whole + RECORD, "does not end");
        assertRefused("a", whole.replace("EUR", "USD"), "checksum");
    }

    /** Moves the checksum and the sizes from the entry's header to a descriptor. */
    private static String pipedZip(String content, int sizeBytes) throws IOException {
        String usual = zip("a", content);
        String header =
                usual.substring(0, 6) + "\b" + usual.substring(7, 14) + "\0".repeat(12) + usual.substring(26, 31);
        String descriptor = "PK\7\b" + usual.substring(14, 18)
                + littleEndian(content.length(), sizeBytes).repeat(2);
        return header + content + descriptor + usual.substring(header.length() + content.length());
    }

    private void assertReadsOneLine(String name, String base64) {
        String stored = new String(Base64.getDecoder().decode(base64), ISO_8859_1);
        assertThatCode(() -> assertReads(name, stored, "a\n")).doesNotThrowAnyException();
    }

    /** An archive that stores each content, which follows its name, as it is. */
    private static String zip(String... namesAndContents) throws IOException {
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(stored)) {
            for (int index = 0; index < namesAndContents.length; index += 2) {
                byte[] content = namesAndContents[index + 1].getBytes(ISO_8859_1);
                CRC32 checksum = new CRC32();
                checksum.update(content);
                ZipEntry entry = new ZipEntry(namesAndContents[index]);
                entry.setMethod(ZipEntry.STORED);
                entry.setSize(content.length);
                entry.setCrc(checksum.getValue());
                zip.putNextEntry(entry);
                zip.write(content);
            }
        }
        return stored.toString(ISO_8859_1);
    }

    @ParameterizedTest
    @MethodSource("compressions")
    void aStoresFaultOrACancellationIsNotTheJobsFailure(String compression) throws Exception {
        String packed = pack(compression, LINES);
        IOException fault = new IOException("a chunk is damaged");
        for (Mapper mapper : List.of(ofLines, ofSplits)) {
            for (int failingRead : List.of(1, 2, 3)) {
                AtomicInteger reads = new AtomicInteger();
                beforeRead = (position, target, offset, length) -> {
                    if (reads.incrementAndGet() == failingRead) {
                        throw fault;
                    }
                };
                assertThatThrownBy(() -> read(mapper, "a", packed)).isSameAs(fault);
            }
        }
        CancellationException cancellation = new CancellationException();
        progress = () -> {
            throw cancellation;
        };
        assertThatThrownBy(() -> read(ofSplits, "a", packed)).isSameAs(cancellation);
    }

    /** Blocks of 128 KiB that each repeat one byte. */
    private static String zstdOfRuns(int blocks) {
        return "(\u00b5/\u00fd\0" + "8" + "\2\0\u0010x".repeat(blocks - 1) + "\3\0\u0010x";
    }

    @Test
    void aSmallFileThatExpandsWithoutEndFailsTheJob() throws Exception {
        String bomb = pack("bzip2", zstdOfRuns(16 << 10));
        assertThatThrownBy(() -> read((SplitMapper) (split, context) -> {}, "bank.csv", bomb))
                .isInstanceOf(JobFailure.class)
                .hasMessageContainingAll("the input file bank.csv", "expands to over");
        option = plan -> plan.longestLine(10);
        assertThatThrownBy(() -> read(skippingLongLines(), "bank.csv", bomb))
                .isInstanceOf(JobFailure.class)
                .hasMessageContainingAll("the input file bank.csv", "expands to over");
    }

    @Test
    void aFileThatWasCompressedOnceIsReadHoweverWellThatWent() throws Exception {
        option = plan -> plan.longestLine(10);
        assertThat(read(skippingLongLines(), "a", zstdOfRuns(16 << 10))).isEqualTo("too long");
    }

    @Test
    @ExpectedToFail(value = "a compressed file's first split reads all of it", withExceptions = AssertionError.class)
    void noMapReadsAllOfAFileThatExpandsAThousandfold() throws Exception {
        int lines = 20_000;
        String file = pack("zstd", RECORD.repeat(lines));
        splitBytes = file.length() / 4;
        List<Integer> linesOfMaps = new ArrayList<>();
        read(
                new Mapper() {
                    private int count;

                    @Override
                    public void map(Bytes line, Context context) {
                        count++;
                    }

                    @Override
                    public void finish(Context context) {
                        linesOfMaps.add(count);
                        count = 0;
                    }
                },
                "a",
                file);

        assertThat(linesOfMaps).doesNotContain(lines);
    }

    private Mapper skippingLongLines() {
        return new Mapper() {
            @Override
            public void map(Bytes line, Context context) {}

            @Override
            public void skipLongLine(Context context) {
                seen.append("too long");
            }
        };
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "bzip2", "zstd", "LZ4", "deflate"})
    void aDecoderThatIsFedWithoutYieldingAByteFailsTheJob(String compression) throws Exception {
        String empty = pack(compression, "");
        String emptyMembers = pack("zstd", empty.repeat((20 << 20) / empty.length()));
        assertRefused("a", emptyMembers, "expands to over");
    }

    @Test
    void decodingShowsProgressEvenWithoutLines() throws Exception {
        AtomicInteger ticks = new AtomicInteger();
        progress = ticks::incrementAndGet;
        read((SplitMapper) (split, context) -> {}, "a", pack("zstd", "x".repeat(32 << 20)));
        assertThat(ticks.get()).isGreaterThan(32);
    }

    static Stream<Arguments> binaryFiles() throws IOException {
        return Stream.of(
                Arguments.of("Parquet", "PAR1\u0015\4\u0015\u0010"),
                Arguments.of("ORC", "ORC\n\6\n\4\u0012\2"),
                Arguments.of("ORC", "ORC\u0011\0\0\n"),
                Arguments.of("Avro", "Obj\1\4\u0016avro.schema"),
                Arguments.of("SequenceFile", "SEQ\6\u0019org.apache.hadoop.io.Text"),
                Arguments.of("tar", pack("tar", "a\n")),
                Arguments.of("Arrow", "\u00ff\u00ff\u00ff\u00ffx\1\0\0\u0010\0\0\0"),
                Arguments.of("pickle", "\u0080\4\u0095\u000f\0\1\0\0\0\0\0]"),
                Arguments.of("NumPy", "\u0093NUMPY\1\0v\0{"),
                Arguments.of("HDF5", "\u0089HDF\r\n\u001a\n"),
                Arguments.of("PKCS #7", "0\u0083\3\u000e\u00a0\6\t*\u0086H\u0086\u00f7\r\1\7\3"),
                Arguments.of("PKCS #7", "0\u0080\6\t*\u0086H\u0086\u00f7\r\1\7\2"),
                Arguments.of("PKCS #7", "-----BEGIN CMS-----\n"),
                Arguments.of("PKCS #7", "MIME-Version: 1.0\nContent-Type: application/pkcs7-mime;"),
                Arguments.of("OpenSSL or age encryption", "U2FsdGVkX1/9Lu3YBI0NSXo24lkxXZuwOxeP\n"),
                Arguments.of(
                        "EBCDIC", new String("BK07DEFF,EUR,1250075\n".repeat(9).getBytes("IBM037"), ISO_8859_1)),
                Arguments.of("UTF-32LE", new String(LINES.getBytes("UTF-32LE"), ISO_8859_1)),
                Arguments.of("UTF-32BE", new String(LINES.getBytes("UTF-32BE"), ISO_8859_1)),
                Arguments.of("LZ4 without frames", "\2!L\u0018no length"),
                Arguments.of("PGP", "-----BEGIN PGP MESSAGE-----\n"),
                Arguments.of("UTF-16", new String("a,b\n".getBytes(UTF_16), ISO_8859_1)),
                Arguments.of("UTF-16LE", new String(LINES.getBytes(UTF_16LE), ISO_8859_1)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("binaryFiles")
    void aKnownBinaryFormatIsRefusedByNameUnlessTheJobAsksForRawBytes(String format, String content) throws Exception {
        assertRefused("in/bank.csv", content, "the format " + format + ",");
        assertRefused("in/bank.gz", pack("gzip", content), "the format " + format + ",");
        option = Plan::rawInput;
        assertThat(read(ofSplits, "a", content)).isEqualTo(content);
        assertThat(read(ofSplits, "a.gz", pack("gzip", content))).isEqualTo(pack("gzip", content));
    }

    /** Each holds a line or two. */
    @ParameterizedTest
    @CsvSource({
        "compress (.Z), H52QYRQA",
        "OpenSSL, U2FsdGVkX18AESIzRFVmd+puorju4hpUChqmC1R/no0=",
        "PGP, jA0ECQMCg/tz8RLHWstg0jQBRXVKuQtZGBaZX0MxgAQTLvhihv5yhh3ZSaTmk3RZen1zb9uKmIfwXlcUwyo25zeWX2Ac"
    })
    void soIsOneThatIsTooShortToLookBinary(String format, String base64) {
        assertRefused("a", new String(Base64.getDecoder().decode(base64), ISO_8859_1), "the format " + format);
    }

    @Test
    void andSoIsAShortOneOfDeflateThatIsCutOrDamagedAndHasNoSuffix() throws Exception {
        for (String header : List.of("x\1", "x^", "x\u009c", "x\u00da")) {
            String whole = header + pack("deflate", "hello world\n").substring(2);
            for (int length = 3; length < whole.length(); length++) {
                assertRefused("a", whole.substring(0, length), "deflate");
                assertRefused("a", whole.substring(0, length) + "?" + whole.substring(length + 1), "deflate");
            }
        }
        assertThat(read(ofLines, "a", "x^2")).isEqualTo("x^2\n");
        assertReads("a", "x^2 gr\u00f6\u00dfer\n", "x^2 gr\u00f6\u00dfer\n");
    }

    @Test
    void everySplitOfABinaryFileIsRefused() {
        InputFiles dataset = dataset("a", "Obj\1\4\u0016avro.schema" + LINES);
        LoadedJob job = Tasks.job(Plan.map(() -> ofLines).reduce(Tasks.copying()), 1);
        assertThatThrownBy(() -> job.map(3, dataset, new Split(0, 300_000, 100), Tasks.resources(Tasks.ROOMY, false)))
                .isInstanceOf(JobFailure.class);
    }

    @Test
    void aFileThatIsNotWhatItsNameSaysIsNotTakenForText() throws Exception {
        assertRefused("a.gz", "\0\0" + pack("gzip", "plain\n").substring(2), "cannot be decoded as gzip");
        assertRefused("a.Snappy", "\0\0\0\6plain\n", "Snappy");
        assertRefused("a.snappy.gz", pack("gzip", "\0\0\0\6plain\n"), "snappy");
        assertReads("a.gz", "plain\n", "plain\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"br", "pdf", "xls", "zip", "tar", "tgz", "pgp", "snappy", "gz", "bz2", "zst", "xz"})
    void recordsAreTextWhateverTheirFileIsCalled(String suffix) throws Exception {
        option = Plan::byteLines;
        String longest = RECORD.replace(",5,", "," + "9".repeat(18) + ",").replace(",,,", ",\0,\u00ff,\r");
        for (String records : List.of(RECORD, longest.repeat(600))) {
            assertReads("bank." + suffix, records, records);
            assertReads("bank." + suffix + ".gz", pack("gzip", records), records);
        }
    }

    @Test
    void recordsThatAFormatStoresAsTheyAreDoNotMakeItText() throws Exception {
        String records = RECORD.repeat(9);
        assertRefused("a.br", "\u008b\u0087\u0081" + records + "\3", "the format .br");
        assertRefused("a.snappy", "\u0098\6\u00f4\u0017\3" + records, "the format .snappy");
        assertRefused("a.gz", "\0" + records, "cannot be decoded as gzip");
        assertRefused("a", pack("tar", records), "the format tar,");
        // The oldest tar has no signature. Moving its bytes keeps the checksum.
        String oldest = pack("tar", records).replace("ustar\0", "\0ustar").replace("\0000100644 ", " 0100644\0");
        assertRefused("a", oldest, "the format tar,");
        for (String encoding : List.of("UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE")) {
            assertRefused("a", new String(records.getBytes(encoding), ISO_8859_1), encoding.substring(0, 6));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "x-UTF-16LE-BOM", "UTF-16BE", "UTF-16LE", "UTF-32BE", "UTF-32LE"})
    void recordsAfterOneLineInAWideEncodingAreText(String encoding) throws Exception {
        option = Plan::byteLines;
        String text = new String("an export of 2027-01-05".getBytes(encoding), ISO_8859_1) + "\n" + RECORD.repeat(9);
        assertReads("a.csv", text, text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"PK\3\4", "\u001f\u008b\b", "(\u00b5/\u00fd", "P*M\u0018", "\4\"M\u0018", "BZh91AY&SY", "x^"})
    void aFirstLineThatImitatesASignatureIsOnlyALine(String signature) throws Exception {
        String text = signature + " is no zip file\n" + RECORD.repeat(9);
        assertReads("bank.csv", text, text);
    }

    @Test
    void aStormOfValidLinesIsReadEvenIfItWasCompressedTwice() throws Exception {
        String storm = pack("gzip", pack("zstd", RECORD.repeat(100_000)).repeat(200));
        assertThatCode(() -> read((SplitMapper) (split, context) -> {}, "bank.csv", storm))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORC",
                "ORCA,1\r",
                "PAR1",
                "PAR1,x\tPAR1",
                "BZh",
                "BZh91",
                "Obj",
                "SEQ,1",
                "PK",
                "x^",
                "7z",
                "%PDF-1.4",
                "\u00ff\u00fe bad",
                "\u00ff\u00fe\0",
                "\u001f\u008b",
                "\0\0\0\0"
            })
    void aLineThatOnlyStartsLikeABinaryFormatIsText(String line) throws Exception {
        // Only a job that judges its lines is given the mark of UTF-16, the CR of a CRLF, or a zero beside a LF.
        if (!line.startsWith("\u00ff\u00fe") && !line.matches("(?s)\0.*|.*[\r\0]")) {
            String plain = line + "\nan ordinary line\n\1\0\2\n" + line + "\n";
            assertReads("a.csv", plain, plain);
        }
        option = Plan::byteLines;
        String text = line + "\n" + RECORD + "\0\1\2\n" + line + "\n";
        assertReads("a.csv", text, text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_RECEIPT", ".a.crc", "day/_logs/history", "day/.tmp/a.gz"})
    void hiddenFilesAreNoInput(String name) throws Exception {
        assertReads(name, "hidden\n", "");
        assertReads("day_1/a._b", "shown\n", "shown\n");
    }

    @Test
    void aPlainFileCostsEachSplitOneMoreChunk() throws Exception {
        splitBytes = 4 * 65_536;
        long[] readBytes = {0};
        beforeRead = (position, target, offset, length) -> readBytes[0] += length;
        read(ofLines, "a", LINES);
        long withFormats = readBytes[0];
        option = Plan::rawInput;
        read(ofLines, "a", LINES);
        assertThat(2 * withFormats - readBytes[0]).isEqualTo(65_536L * (LINES.length() / splitBytes + 1));
    }

    @Test
    void rangesOfKeysAreBalancedOnCompressedInputToo() throws Exception {
        Plan plan = Plan.map(() -> (line, context) -> context.emit(line, new Bytes()))
                .reduce(Tasks.copying().partitionedByRange());
        InputFiles dataset = dataset("a", pack("gzip", LINES.repeat(16)));
        List<Frame> pieces = Tasks.finish(
                        Tasks.job(plan, 4).map(0, dataset, new Split(0, 0, 1), Tasks.resources(Tasks.ROOMY, false)))
                .pieces();
        assertThat(pieces.stream().filter(piece -> piece.length() > 10_000).map(Frame::partition))
                .contains(0, 1, 2, 3);
    }
}
