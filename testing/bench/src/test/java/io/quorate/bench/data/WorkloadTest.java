package io.quorate.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private final Workload sort =
            new Workload("sort", "sort", Path.of(""), 8, Lines.of("c\nb\na\nb\n".getBytes(UTF_8)));

    @TempDir
    private Path output;

    @Test
    void aRightAnswerPassesHoweverItIsCutIntoParts() throws IOException {
        write("a\nb\n||b\nc\n");
        Files.writeString(output.resolve("_RECEIPT"), "not a part\n");
        assertThatCode(() -> sort.check(output, "it", true)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\nb\n|c\n", "a\nb\n|b\nb\nc\n", "a\nb\n|b\nd\n", "b\na\n|b\nc\n", "b\nc\n|a\nb\n"})
    void aDroppedDoubledChangedOrMisplacedLineFails(String parts) throws IOException {
        write(parts);
        assertThatThrownBy(() -> sort.check(output, "it", true)).isInstanceOf(WrongAnswer.class);
    }

    private void write(String parts) throws IOException {
        String[] texts = parts.split("\\|", -1);
        for (int part = 0; part < texts.length; part++) {
            Files.writeString(output.resolve("part-" + part), texts[part]);
        }
    }
}
