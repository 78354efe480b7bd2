package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.Specification;
import org.junit.jupiter.api.Test;

class RepeatsTest {
    private static final String OWN = "com.example.Job";
    private static final String SETTLEMENT = "io.quorate.jobs.Settlement";
    private static final String HADOOP = "io.quorate.hadoop.task.HadoopJob";

    @Test
    void onlyABuiltInJobOfTheSameClientMayHaveAnotherJar() {
        assertThat(Repeats.isRepeat(job(SETTLEMENT, "old"), job(SETTLEMENT, "new"), true))
                .isTrue();
        assertThat(Repeats.isRepeat(job(SETTLEMENT, "old"), job(SETTLEMENT, "new"), false))
                .isFalse();
        assertThat(Repeats.isRepeat(job(OWN, "old"), job(OWN, "new"), true)).isFalse();
        assertThat(Repeats.isRepeat(job(SETTLEMENT, "old", "limit", "1"), job(SETTLEMENT, "new", "limit", "2"), true))
                .isFalse();
    }

    @Test
    void anIntentStandsForAllButTheInput() {
        Specification first = job(HADOOP, "old", "folder", "tmp-1", Repeats.INTENT, "asked");
        Specification repeat = job(HADOOP, "new", "folder", "tmp-2", Repeats.INTENT, "asked");

        assertThat(Repeats.isRepeat(first, repeat, true)).isTrue();
        assertThat(Repeats.isRepeat(
                        first, repeat.toBuilder().setDataset("other").build(), true))
                .isFalse();
        assertThat(Repeats.isRepeat(first, job(HADOOP, "old", "folder", "tmp-1", Repeats.INTENT, "other"), true))
                .isFalse();
    }

    @Test
    void theRepeatSaysWhichParametersAreIncidental() {
        Specification first = job(OWN, "jar", "a", "1", "b", "1", "c", "1");

        assertThat(Repeats.isRepeat(first, job(OWN, "jar", "a", "2", "c", "1", Repeats.INCIDENTAL, "a\nb"), false))
                .isTrue();
        assertThat(Repeats.isRepeat(first, job(OWN, "jar", "a", "2", "c", "2", Repeats.INCIDENTAL, "a\nb"), true))
                .isFalse();
    }

    private static Specification job(String className, String jar, String... namesAndValues) {
        Specification.Builder job = Specification.newBuilder()
                .setDataset("night")
                .setClassName(className)
                .setCodeDigest(ByteString.copyFromUtf8(jar));
        for (int at = 0; at < namesAndValues.length; at += 2) {
            job.addParametersBuilder().setName(namesAndValues[at]).setValue(namesAndValues[at + 1]);
        }
        return job.build();
    }
}
