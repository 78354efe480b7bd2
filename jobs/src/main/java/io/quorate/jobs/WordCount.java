package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;

/** Writes {@code word<TAB>count}. A word is a run of bytes other than ASCII white space. */
public final class WordCount implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return TextPlans.map(WordCount::splitter, parameters)
                .regroupable()
                .reduce(Round.of(WordCount::adder).combinedBy(Counts::new));
    }

    private static Mapper splitter() {
        Bytes word = new Bytes();
        Bytes one = Counts.one();
        return (line, context) -> {
            for (int start = 0, end = 0; start < line.length(); start = ++end) {
                end = findSpace(line, start);
                if (end > start) {
                    context.emit(word.viewPart(line, start, end), one);
                }
            }
        };
    }

    private static Reducer adder() {
        Counts counts = new Counts();
        BytesBuilder total = new BytesBuilder();
        return (word, values, context) -> context.emit(word, total.clear().appendDecimal(counts.sum(values)));
    }

    /** Returns the line's length if there is none. Eight bytes at a time, since a word's end cannot be predicted. */
    private static int findSpace(Bytes line, int start) {
        int position = start;
        for (; position <= line.length() - Long.BYTES; position += Long.BYTES) {
            long word = line.longAt(position);
            long spaces = Words.markEqual(word, ' ') | Words.markBetween(word, '\t', '\r');
            if (spaces != 0) {
                return position + Long.numberOfLeadingZeros(spaces) / Byte.SIZE;
            }
        }
        while (position < line.length() && !isSpace(line.byteAt(position))) {
            position++;
        }
        return position;
    }

    private static boolean isSpace(byte character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }
}
