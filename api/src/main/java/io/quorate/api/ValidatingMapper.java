package io.quorate.api;

/** A mapper in three steps, for a job that accounts for the lines that it cannot use. */
public interface ValidatingMapper extends Mapper {
    /** What was parsed may be kept for the call that follows. */
    boolean isValid(Bytes line) throws Exception;

    /** Follows a call of {@link #isValid} with the same line. */
    void mapValid(Bytes line, Context context) throws Exception;

    /** Follows such a call too. */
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
