package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;

/**
 * The one file in a zip archive. Several are refused: a workbook is such an archive too, and a job that judges its input
 * file by file could not tell them apart.
 */
final class ZippedFile extends BlockInputStream {
    /** What the Finder of macOS adds to an archive. */
    private static final Pattern FINDER_FILE = Pattern.compile("__MACOSX/(.*/)?\\._[^/]*|(.*/)?\\.DS_Store");

    private static final byte[] EMPTY_ARCHIVE = Arrays.copyOf(new byte[] {'P', 'K', 5, 6}, 22);

    /** A file's header, which may follow the mark of a split archive that turned out to have one part. */
    private static final Pattern START = Pattern.compile("(PK00)?PK\\x03\\x04");

    private static final int START_BYTES = 8;

    private final ZipEntries archive;

    /** Null if the archive has no file. */
    private final ZipArchiveEntry entry;

    /** The stream must support marks. */
    static InputStream open(InputStream in) throws IOException {
        if (Arrays.equals(peek(in, EMPTY_ARCHIVE.length), EMPTY_ARCHIVE)) {
            in.skipNBytes(EMPTY_ARCHIVE.length);
            return InputStream.nullInputStream();
        }
        // The library would pass over all bytes before the first header that it knows, even the directory's.
        if (!START.matcher(new String(peek(in, START_BYTES), ISO_8859_1)).lookingAt()) {
            throw new IOException("its start is damaged or missing");
        }
        return new ZippedFile(in);
    }

    private ZippedFile(InputStream in) throws IOException {
        archive = new ZipEntries(in);
        entry = nextFile();
    }

    @Override
    int readSome(byte[] target, int offset, int length) throws IOException {
        if (entry == null) {
            return -1;
        }
        int count = archive.read(target, offset, length);
        ZipArchiveEntry second = count < 0 ? nextFile() : null;
        if (second != null) {
            throw new IOException("it holds several files, such as " + entry.getName() + " and " + second.getName()
                    + ", and each needs an archive of its own");
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    private ZipArchiveEntry nextFile() throws IOException {
        ZipArchiveEntry next = archive.getNextEntry();
        while (next != null
                && ((next.isDirectory() && archive.read() < 0)
                        || FINDER_FILE.matcher(next.getName()).matches())) {
            next = archive.getNextEntry();
        }
        return next;
    }
}
