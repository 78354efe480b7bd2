package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.regex.Pattern;

/**
 * What a file holds, judged by its first bytes and then by its name. Every split of a file gets the same answer.
 *
 * <p>A line of text may hold any bytes, so a signature that is short or printable never counts alone. For example,
 * "PAR1" means Parquet only if a control character follows on the same line. A file in no known format is text.
 */
public enum FileFormat {
    GZIP("gzip", "gz|gzip|tgz", "\\x1f\\x8b\\x08"),
    BZIP2("bzip2", "bz2|bzip2|tbz2", "BZh[1-9](1AY&SY|\\x17rE8P\\x90)"),
    /** The second signature is a skippable frame, with which pzstd starts. */
    ZSTD("zstd", "zst|zstd", "\\x28\\xb5\\x2f\\xfd|[P-_]\\*M\\x18"),
    XZ("xz", "xz|txz", "\\xfd7zXZ\\x00"),

    PARQUET("Parquet", "parquet", "PAR[1E][^\\n]{0,64}<control>"),
    ORC("ORC", "orc", "ORC(\\n.{0,3}|[^\\n]{0,64})<control>"),
    AVRO("Avro", "avro", "Obj\\x01"),
    SEQUENCE_FILE("SequenceFile", "", "SEQ[\\x01-\\x06]"),
    RC_FILE("RCFile", "", "RCF\\x01"),
    ARROW("Arrow", "arrow|feather", "ARROW1\\x00\\x00|\\xff{4}...\\x00[\\x04-\\x20]\\x00{3}"),
    HDF5("HDF5", "h5|hdf5", "\\x89HDF\\r\\n\\x1a\\n"),
    NUMPY("NumPy", "npy", "\\x93NUMPY[\\x01-\\x03]\\x00"),
    PICKLE("pickle", "pkl|pickle", "\\x80[\\x04\\x05]\\x95.{4}\\x00{4}"),
    SQLITE("SQLite", "", "SQLite format 3\\x00"),
    OFFICE("Microsoft Office", "xls|xlsx", "\\xd0\\xcf\\x11\\xe0\\xa1\\xb1\\x1a\\xe1"),
    PDF("PDF", "pdf", "%PDF-[12]\\.\\d\\s+%[\\x80-\\xff]{4}"),
    ZIP("zip", "zip", "PK(\\x03\\x04|\\x05\\x06|\\x07\\x08)"),
    TAR("tar", "tar|tgz|tbz2|txz", ".{257}ustar(\\x0000|  \\x00)"),
    SEVEN_ZIP("7z", "7z", "7z\\xbc\\xaf\\x27\\x1c"),
    RAR("RAR", "rar", "Rar!\\x1a\\x07"),
    LZ4("LZ4", "lz4", "\\x04\\x22M\\x18|\\x02\\x21L\\x18|LZ4Block.{0,16}<control>"),
    SNAPPY("Snappy", "snappy", "\\xff\\x06\\x00\\x00sNaPpY|\\x82SNAPPY\\x00"),
    LZO("LZO", "lzo|lzo_deflate", "\\x89LZO\\x00"),
    LZMA("LZMA", "lzma", "\\x5d\\x00\\x00.[\\x00-\\x08](\\xff{8}|.{5}\\x00{3})\\x00|LZIP\\x01"),
    COMPRESS("compress (.Z)", "", "\\x1f\\x9d[\\x89-\\x90]"),
    DEFLATE(
            "deflate",
            "deflate|zlib",
            "x[\\x01\\x9c\\xda].{0,64}<control>|x\\^(?=[^\\n]{0,16}[\\x80-\\xff]).{0,64}<control>"),
    BROTLI("Brotli", "br", ""),
    /** The binary signatures are packets that hold a key, announce a signature, or hold a compressed message. */
    PGP(
            "PGP",
            "pgp|gpg",
            "-----BEGIN PGP MESSAGE-----|([\\x84\\xc1].|[\\x85\\xc1]..)\\x03.{8}[\\x01\\x10\\x12][\\x00-\\x20]"
                    + "|[\\x8c\\xc3].\\x04[\\x01-\\x0d][\\x00\\x01\\x03]|[\\x90\\xc4]\\x0d\\x03[\\x00\\x01]"
                    + "|\\xa3[\\x01-\\x03].{0,64}<control>"),
    /** A signed or encrypted message, as banks exchange them: in DER, in PEM or as S/MIME. */
    PKCS_7(
            "PKCS #7",
            "p7m|p7s",
            "0.{1,5}\\x06[\\t\\x0b]\\*\\x86H\\x86\\xf7\\r\\x01[\\x07\\t]|-----BEGIN (PKCS7|CMS)-----"
                    + "|MIME-Version:.*application/(x-)?pkcs7-mime"),
    ENCRYPTED(
            "OpenSSL or age encryption",
            "",
            "Salted__.{0,64}<control>|U2FsdGVkX1[\\w+/]{22}|age-encryption\\.org/v1\\n"),
    UTF_32(
            "UTF-32",
            "",
            "\\xff\\xfe\\x00\\x00(..\\x00\\x00){2}|\\x00\\x00\\xfe\\xff(\\x00\\x00..){2}"
                    + "|(\\x00{3})?([\\s!-~]\\x00{3}){8}"),
    /** A long stretch of a mainframe's printable characters, with a space or comma, and two digits that no UTF-8 has in a row. */
    EBCDIC("EBCDIC", "", "(?=.{0,127}[\\x40\\x6b])(?=.{0,126}[\\xf0-\\xf9]{2})[\\x40-\\xf9\\r\\x15\\x25]{128}"),
    /** Either a byte order mark and a few characters of ASCII or a line's end, or a long stretch of ASCII. */
    UTF_16(
            "UTF-16",
            "",
            "\\xff\\xfe([^\\n]{2})*?(([ -~]\\x00){4}|\\n\\x00)|\\xfe\\xff([^\\n]{2})*?((\\x00[ -~]){4}|\\x00\\n)"
                    + "|\\x00?([\\s!-~]\\x00){16}"),

    TEXT("text", "", "");

    /** How much of a file is looked at. The signature that lies deepest is tar's, at byte 257. */
    static final int HEAD_BYTES = 512;

    /**
     * How a line of settlement starts: eight fields of printable ASCII, with 64 bytes or more. Every format above has other
     * bytes before whatever text it stores as it is.
     */
    private static final String RECORD = "(?=[ -~]{64})([ -+\\--~]{0,64},){7}";

    private static final Pattern STARTS_WITH_RECORD = Pattern.compile(RECORD);
    private static final Pattern HAS_RECORD = Pattern.compile("\\n" + RECORD);

    /** A line of settlement has at least seven in its first 100 bytes. */
    private static final int MOST_COMMAS_IN_A_NAME = 6;

    private final String label;
    private final Pattern suffix;
    private final Pattern signature;

    FileFormat(String label, String suffixes, String signature) {
        String never = "(?!)";
        this.label = label;
        this.suffix = Pattern.compile("(?i)\\.(" + (suffixes.isEmpty() ? never : suffixes) + ")\\z");
        this.signature = Pattern.compile(
                signature.isEmpty() ? never : signature.replace("<control>", "[\\x00-\\x08\\x0e-\\x1f]"),
                Pattern.DOTALL);
    }

    /** The format of the file as it is stored. This reads its first chunk. */
    public static FileFormat of(Dataset dataset, int file) throws IOException {
        byte[] head = new byte[(int) Math.min(InputFiles.CHUNK_BYTES, dataset.lengthBytes(file))];
        if (head.length > 0) {
            dataset.read(file, 0, head, 0, head.length);
        }
        return of(dataset.path(file), head);
    }

    /**
     * A name counts only if the bytes show no format, so that a file with a damaged header does not pass for text. It does
     * not count against a file that starts with a record.
     */
    static FileFormat of(String name, byte[] head) {
        String bytes = new String(head, 0, Math.min(head.length, HEAD_BYTES), ISO_8859_1);
        FileFormat named = TEXT;
        for (FileFormat format : values()) {
            if (format.signature.matcher(bytes).lookingAt() && format.isBorneOutBy(bytes)) {
                return format;
            }
            if (named == TEXT && format.suffix.matcher(name).find()) {
                named = format;
            }
        }
        return STARTS_WITH_RECORD.matcher(bytes).lookingAt() ? TEXT : named;
    }

    /** What some signatures need besides. A wide encoding has zeros between the characters of a record. */
    private boolean isBorneOutBy(String head) {
        return switch (this) {
            case TAR -> isTarHeader(head);
            case UTF_16, UTF_32 -> !HAS_RECORD.matcher(head).find();
            default -> true;
        };
    }

    /**
     * Tar's signature lies so deep that a field of a valid line can hold it. So the header's checksum must be right too, and
     * its first 100 bytes must be a name rather than a record of many fields.
     */
    private static boolean isTarHeader(String header) {
        if (header.length() < HEAD_BYTES
                || header.chars().limit(100).filter(each -> each == ',').count() > MOST_COMMAS_IN_A_NAME) {
            return false;
        }
        String checksum = header.substring(148, 156).trim();
        String summed = header.substring(0, 148) + " ".repeat(8) + header.substring(156);
        // Old versions of tar add the bytes as signed numbers.
        return checksum.matches("[0-7]+")
                && (Integer.parseInt(checksum, 8) == summed.chars().sum()
                        || Integer.parseInt(checksum, 8)
                                == summed.chars().map(each -> (byte) each).sum());
    }

    /** Whether this is one of the compressions that the kernel decodes. */
    public boolean isDecoded() {
        return this == GZIP || this == BZIP2 || this == ZSTD || this == XZ;
    }

    /** The name that a compressed file's content would have, such as {@code a.csv} for {@code a.csv.gz}. */
    static String withoutCompressionSuffix(String name) {
        for (FileFormat format : values()) {
            if (format.isDecoded() && format.suffix.matcher(name).find()) {
                return format.suffix
                        .matcher(name)
                        .replaceFirst(TAR.suffix.matcher(name).find() ? ".tar" : "");
            }
        }
        return name;
    }

    /** Fails the job unless this is text. */
    void requireText(String path) {
        if (this != TEXT) {
            throw new UnreadableInputException(
                    path,
                    "is in the format " + label + ", which this job does not read. Convert it to plain text, which may"
                            + " be compressed with gzip, bzip2, zstd or xz, or use a job that reads " + label);
        }
    }

    @Override
    public String toString() {
        return label;
    }
}
