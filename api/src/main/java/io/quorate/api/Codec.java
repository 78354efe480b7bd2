package io.quorate.api;

/** Converts between a type and bytes. Equal values must give equal bytes, on every machine. */
public interface Codec<T> {
    void write(T value, BytesBuilder target);

    /** Reads all of {@code source}. */
    T decode(Bytes source);

    default Bytes encode(T value) {
        BytesBuilder target = new BytesBuilder();
        write(value, target);
        return target;
    }
}
