package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.FileVerdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PreparedVerdictsTest {
    private final List<String> warnings = new ArrayList<>();

    @Test
    void aLiarsWordsAreNeverShownThoughItRepeatsThem() {
        InvalidFiles invalid = agreedIn(Map.of("a", verdicts(1, "true"), "b", verdicts(99, "false", "false", "true")));

        assertThat(invalid).isEqualTo(new InvalidFiles(1, List.of("true")));
        assertThat(warnings).singleElement().asString().contains("site b").doesNotContain("false");
    }

    @Test
    void aLiarCannotHideThatAFileIsInDoubt() {
        assertThat(agreedIn(Map.of("a", verdicts(1, "true"), "b", verdicts(0)))).isEqualTo(InvalidFiles.NONE);
        assertThat(warnings).singleElement().asString().contains("site a", "would stop the job", "--replicas 3");
    }

    @Test
    void oneSiteAloneClearsNoFile() {
        assertThat(agreedIn(Map.of("a", verdicts(0)))).isEqualTo(InvalidFiles.NONE);
        assertThat(warnings).singleElement().asString().contains("not checked yet");
    }

    private InvalidFiles agreedIn(Map<String, FileVerdicts> bySite) {
        return InvalidFiles.agreedIn(new TreeMap<>(bySite), 2, warnings::add);
    }

    private static FileVerdicts verdicts(long files, String... objections) {
        return FileVerdicts.newBuilder()
                .setInvalidFiles(files)
                .addAllObjections(List.of(objections))
                .build();
    }
}
