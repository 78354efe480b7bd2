package io.quorate.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureTextsTest {
    /** The end stands for 4 KiB of stderr, each of whose bytes may become a replacement character. */
    @ParameterizedTest
    @CsvSource({"x, 10", "x, 100000", "\uFFFD, 10", "\uFFFD, 100000", "\uD83D\uDCB6, 100000"})
    void aLongTextKeepsItsStartAndItsEnd(String character, int between) {
        String start = "the mapper `" + "c".repeat(3_000) + "` exited with 1\n";
        String end = character.repeat(character.length() == 1 ? 4_087 : 1_021) + "KeyError\n";
        Attempt.Builder attempt =
                Attempt.newBuilder().setDetail(Limits.clipFailureText(start + character.repeat(between) + end));
        attempt.getResultBuilder().setFailure(FailureKind.FAILURE_KIND_EXCEPTION);
        FailureTexts texts = new FailureTexts();
        BoundStripe job = Fixtures.job("night");

        Attempt kept = texts.restore(job, texts.abridge(job, attempt.build()));

        assertThat(kept.getDetail()).startsWith(start).endsWith(end).doesNotContain("?");
        assertThat(kept.getDetailBytes().toStringUtf8()).isEqualTo(kept.getDetail());
        assertThat(kept.getDetailBytes().size()).isLessThanOrEqualTo(Limits.MAX_FAILURE_TEXT_BYTES);
    }
}
