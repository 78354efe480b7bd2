package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.PathMarks;
import io.quorate.protocol.wire.FileVerdicts;
import io.quorate.transport.wire.Deliveries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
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

    @Test
    void theConsolesAreToldOfEveryFileThatEnoughSitesRefuse() {
        FileVerdicts honest = marked(LongStream.range(0, 5_000));
        FileVerdicts liar = marked(LongStream.concat(LongStream.range(0, 5_000), LongStream.of(-1, -1)));
        FileVerdicts tooMany = marked(LongStream.rangeClosed(0, PathMarks.MAX_PATHS));

        assertThat(refusedBy(honest, liar).getPathMarks()).isEqualTo(honest.getPathMarks());
        assertThat(refusedBy(honest, tooMany).getIsPartial()).isFalse();
        assertThat(refusedBy(tooMany, tooMany).getIsPartial()).isTrue();
    }

    @Test
    void onACleanNightTheyAreToldOnlyOfItsJobAndOnlyOnce() {
        List<FileVerdicts> clean = List.of(verdicts(0), verdicts(0));
        Deliveries.Builder told = Deliveries.newBuilder().setExpected(Deliveries.Expected.getDefaultInstance());

        assertThat(DeliveryNotices.noticeOf("Own", clean, List.of(told.build()), 2)
                        .map(Deliveries.Builder::getPreparedClass))
                .contains("Own");
        assertThat(DeliveryNotices.noticeOf(
                        "Own", clean, List.of(told.setPreparedClass("Own").build()), 2))
                .isEmpty();
    }

    private static Deliveries.Refused refusedBy(FileVerdicts... sites) {
        return DeliveryNotices.noticeOf("Own", List.of(sites), List.of(), 2)
                .orElseThrow()
                .getRefused();
    }

    private static FileVerdicts marked(LongStream marks) {
        long[] all = marks.toArray();
        return verdicts(all.length).toBuilder()
                .setPathMarks(PathMarks.pack(LongStream.of(all)))
                .build();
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
