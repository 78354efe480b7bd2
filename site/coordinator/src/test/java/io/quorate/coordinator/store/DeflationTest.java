package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DeflationTest {
    private static final ByteString TEXT = ByteString.copyFromUtf8("bank 7 owes bank 12\n".repeat(3_000));

    @Test
    void textGetsShorterAndComesBackWhole() {
        ByteString deflated = Deflation.deflate(TEXT).orElseThrow();

        assertThat(deflated.size()).isLessThan(TEXT.size() / 10);
        assertThat(Deflation.inflate(deflated, TEXT.size())).contains(TEXT);
    }

    @Test
    void whatWouldNotGetShorterIsLeftAsItIs() {
        byte[] noise = new byte[10_000];
        new Random(1).nextBytes(noise);

        assertThat(Deflation.deflate(ByteString.copyFrom(noise))).isEmpty();
        assertThat(Deflation.deflate(ByteString.EMPTY)).isEmpty();
    }

    @Test
    void aPeerCannotMakeAPieceLongerOrShorterThanItShouldBe() {
        ByteString bomb =
                Deflation.deflate(ByteString.copyFrom(new byte[50 << 20])).orElseThrow();
        ByteString deflated = Deflation.deflate(TEXT).orElseThrow();

        assertThat(Deflation.inflate(bomb, 65_536)).isEmpty();
        assertThat(Deflation.inflate(deflated, TEXT.size() + 1)).isEmpty();
        assertThat(Deflation.inflate(deflated.substring(0, deflated.size() - 1), TEXT.size()))
                .isEmpty();
        assertThat(Deflation.inflate(TEXT, 65_536)).isEmpty();
    }
}
