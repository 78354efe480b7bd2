package io.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecsTest {
    @Property
    void longsSurviveAndSortAsNumbers(@ForAll long first, @ForAll long second) {
        checkOrderedCodec(Codecs.LONG, first, second);
        assertThat(Codecs.DECIMAL.encode(first)).hasToString(Long.toString(first));
        BytesReader reader =
                new BytesReader().of(new BytesBuilder().appendVarint(first).appendLong(second));
        assertThat(reader.readVarint()).isEqualTo(first);
        assertThat(reader.readLong()).isEqualTo(second);
        assertThat(reader.hasMore()).isFalse();
    }

    @Property
    void doublesSurviveAndSortAsNumbers(@ForAll long firstBits, @ForAll long secondBits) {
        checkOrderedCodec(Codecs.DOUBLE, Double.longBitsToDouble(firstBits), Double.longBitsToDouble(secondBits));
    }

    @Test
    void aViewShowsNothingBeyondItsBounds() {
        Bytes view = new Bytes().viewPart(Bytes.of("0123456789abcdef"), 2, 9);
        assertThat(view).isEqualTo(Bytes.of("2345678")).hasSameHashCodeAs(Bytes.of("2345678"));
        assertThat(view.find((byte) '9', 0)).isEqualTo(view.length());
        assertThatThrownBy(() -> view.byteAt(7)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> view.longAt(0)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private static <T extends Comparable<T>> void checkOrderedCodec(Codec<T> codec, T first, T second) {
        assertThat(codec.decode(codec.encode(first)).compareTo(first)).isZero();
        assertThat(Integer.signum(codec.encode(first).compareTo(codec.encode(second))))
                .isEqualTo(Integer.signum(first.compareTo(second)));
    }
}
