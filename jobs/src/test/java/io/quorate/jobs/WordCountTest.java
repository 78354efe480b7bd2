package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Plan;
import java.util.List;
import org.junit.jupiter.api.Test;

class WordCountTest {
    @Test
    void countsWordsAcrossFilesSplitsAndPartitions() throws Exception {
        List<byte[]> files = List.of(
                " to be\tor  not\r\n\nto be\n".repeat(1000).getBytes(UTF_8), new byte[0], "Müller be".getBytes(UTF_8));
        LocalRun run = new LocalRun(new WordCount(), files, 3, 5000, 2000);
        assertThat(new String(run.result(), UTF_8).lines())
                .containsExactlyInAnyOrder("to\t2000", "be\t2001", "or\t1000", "not\t1000", "Müller\t1");
    }

    @Test
    void onlyAsciiWhiteSpaceEndsAWordWhereverItStands() throws Exception {
        for (char character = 0; character < 256; character++) {
            StringBuilder text = new StringBuilder();
            for (int place = 1; place < 20; place++) {
                text.append("a".repeat(place))
                        .append(character)
                        .append("a".repeat(20 - place))
                        .append('\n');
            }
            LocalRun run = new LocalRun(new WordCount(), List.of(text.toString().getBytes(ISO_8859_1)), 1, 1 << 20);
            boolean splits = " \t\n\u000b\f\r".indexOf(character) >= 0;
            int words = new String(run.result(), ISO_8859_1)
                    .lines()
                    .mapToInt(line -> Integer.parseInt(line.substring(line.indexOf('\t') + 1)))
                    .sum();
            assertThat(words).isEqualTo(splits ? 38 : 19);
        }
    }

    @Test
    void countsATextThatIsOneLongLine() throws Exception {
        int times = Plan.DEFAULT_LONGEST_LINE_BYTES / 100 + 1;
        String word = "w".repeat(99);
        List<byte[]> files = List.of((word + " ").repeat(times).getBytes(UTF_8));
        assertThat(new String(new LocalRun(new WordCount(), files, 1, 1 << 23).result(), UTF_8))
                .isEqualTo(word + "\t" + times + "\n");
    }
}
