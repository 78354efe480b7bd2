package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import java.util.Arrays;

/** Finds the key in a line: so many fields, or the whole line if it has fewer separators. */
record KeySplitter(Bytes separator, long keyFields) {
    int keyEnd(Bytes line) {
        int end = find(line.array(), line.offset(), line.offset() + line.length(), separator);
        for (long field = 1; field < keyFields && end < line.offset() + line.length(); field++) {
            end = find(line.array(), end + separator.length(), line.offset() + line.length(), separator);
        }
        return end - line.offset();
    }

    int valueStart(Bytes line, int keyEnd) {
        return Math.min(line.length(), keyEnd + separator.length());
    }

    /** Where the separator next starts, or {@code end}. */
    static int find(byte[] array, int start, int end, Bytes separator) {
        byte first = separator.byteAt(0);
        int length = separator.length();
        for (int index = start; index <= end - length; index++) {
            if (array[index] == first
                    && (length == 1 || Arrays.equals(array, index, index + length, separator.array(), 0, length))) {
                return index;
            }
        }
        return end;
    }
}
