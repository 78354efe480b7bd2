package io.quorate.api;

/**
 * A mapper that accounts for the lines that it cannot use. In a {@link Jobs#isBuiltIn built-in} job only valid lines decide
 * where {@link Plan#stripedBy stripes} are cut, and an invalid line belongs to the last stripe, whatever its stripe key.
 * So only the sites of that stripe have to validate every line.
 */
public interface ValidatingMapper extends Mapper {
    /**
     * The answer must follow from the line alone. What was parsed may be kept for the call that follows. It must neither
     * count nor emit, since the mappers of several stripes may be asked about one line.
     */
    boolean isValid(Bytes line) throws Exception;

    /** Follows a call of {@link #isValid} with the same line. */
    void mapValid(Bytes line, Context context) throws Exception;

    /** Follows such a call too. In a built-in job, any stripe key that is emitted for such a line must sort after those of all valid lines. */
    void mapInvalid(Bytes line, Context context) throws Exception;

    @Override
    default void map(Bytes line, Context context) throws Exception {
        if (isValid(line)) {
            mapValid(line, context);
        } else {
            mapInvalid(line, context);
        }
    }
}
