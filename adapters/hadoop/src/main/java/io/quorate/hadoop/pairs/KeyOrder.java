package io.quorate.hadoop.pairs;

import java.util.Arrays;

/** A job's own order of keys. Pairs that it finds equal are put in the byte order of their keys, then of their values. */
@FunctionalInterface
public interface KeyOrder {
    KeyOrder BYTES = (left, leftStart, leftLength, right, rightStart, rightLength) -> 0;

    int compare(byte[] left, int leftStart, int leftLength, byte[] right, int rightStart, int rightLength);

    /** The order with its ties broken, for pairs whose value lies right after the key. */
    default int comparePairs(
            byte[] left,
            int leftStart,
            int leftKeyEnd,
            int leftEnd,
            byte[] right,
            int rightStart,
            int rightKeyEnd,
            int rightEnd) {
        int byBytes = Arrays.compareUnsigned(left, leftStart, leftKeyEnd, right, rightStart, rightKeyEnd);
        if (byBytes == 0) {
            return Arrays.compareUnsigned(left, leftKeyEnd, leftEnd, right, rightKeyEnd, rightEnd);
        }
        int byJob = compare(left, leftStart, leftKeyEnd - leftStart, right, rightStart, rightKeyEnd - rightStart);
        return byJob != 0 ? byJob : byBytes;
    }
}
