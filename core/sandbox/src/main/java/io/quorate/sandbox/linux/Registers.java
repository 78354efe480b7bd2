package io.quorate.sandbox.linux;

import com.google.common.collect.ImmutableList;
import java.nio.ByteBuffer;
import java.util.Map;

/** A copy of a thread's general registers. */
public final class Registers {
    /** Each has a row in {@code system-calls}. */
    public enum Word {
        FIRST,
        SECOND,
        THIRD,
        FOURTH,
        FIFTH,
        SIXTH,
        /** The address of the next instruction. */
        NEXT,
        /** The address to which the call returns. */
        RETURN,
        NUMBER,
        RESULT;

        public static final ImmutableList<Word> ARGUMENTS =
                ImmutableList.of(FIRST, SECOND, THIRD, FOURTH, FIFTH, SIXTH);

        private final String row = name() + "_WORD";
    }

    private final SystemCalls table;
    private final ByteBuffer words;

    /** All are zero. */
    public Registers(SystemCalls table) {
        this.table = table;
        this.words = Linux.struct(Long.BYTES * (int) table.number("WORDS"));
    }

    public long get(Word word) {
        return words.getLong(placeOf(word));
    }

    public Registers with(Word word, long value) {
        return with(Map.of(word, value));
    }

    public Registers with(Map<Word, Long> values) {
        Registers copy = new Registers(table);
        copy.words.put(0, words, 0, words.capacity());
        values.forEach((word, value) -> copy.words.putLong(placeOf(word), value));
        return copy;
    }

    private int placeOf(Word word) {
        return Long.BYTES * (int) table.number(word.row);
    }

    /** The name of the call that the thread is in. It is empty outside a call, and if the table lacks it. */
    public String call() {
        return table.name(get(Word.NUMBER));
    }

    public boolean equalTo(Registers other) {
        return words.equals(other.words);
    }

    ByteBuffer buffer() {
        return words;
    }
}
