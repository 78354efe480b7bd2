package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.ExtraField;
import org.apache.commons.compress.compressors.gzip.GzipParameters;

/**
 * Checks bytes that a decoder passes over: a skippable frame, or a name, comment or extra field of gzip. A few bytes
 * before and after a text can make all of it such a field, and its lines would be neither used nor rejected.
 */
final class SkippedBytes {
    /** The indexes that real tools keep there have no such run. */
    private static final int LEAST_TEXT_BYTES = 32;

    /** A screenful. A longer comment of several lines may be a file's content. */
    private static final int LONGEST_REMARK_BYTES = 1024;

    /** Eight fields in one line. In prose, a space follows a comma or a semicolon. */
    private static final Pattern RECORD = Pattern.compile("(?>[^\\n]*?[,;|\\t](?! )){7}");

    private SkippedBytes() {}

    /** Reads so many bytes, and throws if they hold a LF and a run of ASCII text. */
    static void check(InputStream in, long lengthBytes) throws IOException {
        int run = 0;
        boolean hasText = false;
        boolean hasLineFeed = false;
        for (long left = lengthBytes; left > 0; left--) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException();
            }
            run = (next >= ' ' && next < 0x80) || next == '\n' || next == '\r' || next == '\t' ? run + 1 : 0;
            hasText |= run >= LEAST_TEXT_BYTES;
            hasLineFeed |= next == '\n';
            if (hasText && hasLineFeed) {
                throw new IOException("it has lines in a header or frame that decoding would skip");
            }
        }
    }

    static void check(GzipParameters header) throws IOException {
        if (header.getFileName() != null) {
            check(header.getFileName());
        }
        if (header.getComment() != null && !isRemark(header.getComment())) {
            check(header.getComment());
        }
        if (header.getExtraField() != null) {
            for (ExtraField.SubField field : header.getExtraField()) {
                check(new ByteArrayInputStream(field.getPayload()), field.getPayload().length);
            }
        }
    }

    private static void check(String text) throws IOException {
        check(new ByteArrayInputStream(text.getBytes(ISO_8859_1)), text.length());
    }

    /** The format allows a comment several lines. */
    private static boolean isRemark(String comment) {
        return comment.length() <= LONGEST_REMARK_BYTES
                && !RECORD.matcher(comment).find();
    }
}
