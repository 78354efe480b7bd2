package io.quorate.kernel;

/**
 * Another layout of a piece under compression, if TRIAL_COLUMNS is set: its bytes as rows as wide as its first record,
 * stored column after column. The first byte of the result is that width.
 */
final class Columns {
    static final boolean USED = System.getenv("TRIAL_COLUMNS") != null;

    private Columns() {}

    static int widthOf(byte[] records) {
        return (records[0] | records[1]) < 0 ? 1 : Math.min(Byte.MAX_VALUE, 2 + records[0] + records[1]);
    }

    static void fromRows(byte[] rows, int length, int width, byte[] columns) {
        for (int column = 0, done = 0; column < width; column++) {
            for (int position = column; position < length; position += width) {
                columns[done++] = rows[position];
            }
        }
    }

    static void toRows(byte[] columns, int length, int width, byte[] rows, int offset) {
        for (int column = 0, done = 0; column < width; column++) {
            for (int position = column; position < length; position += width) {
                rows[offset + position] = columns[done++];
            }
        }
    }
}
