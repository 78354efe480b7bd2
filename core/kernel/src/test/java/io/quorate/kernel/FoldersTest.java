package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.FolderNames;
import io.quorate.api.Format;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldersTest {
    private final Map<String, StringBuilder> files = new TreeMap<>();
    private final List<String> runs = new ArrayList<>();

    private static Plan writing(Consumer<Context> writer) {
        return Tasks.emitting(List.of(new Tasks.Pair("k", "v")))
                .reduce(Round.of(() -> (key, values, context) -> writer.accept(context)))
                .writtenAs(Format.KEY_LINES);
    }

    private static void emit(Context context, String folder, String line) {
        context.emitTo(folder, Bytes.of(line), new Bytes());
    }

    private TaskOutcome run(Plan plan, long memoryBytes) throws IOException, JobFailure {
        files.clear();
        runs.clear();
        LoadedJob job = Tasks.job(plan, 1);
        Resources resources = Tasks.resources(memoryBytes, false);
        PartSink sink = (folder, bytes, offset, length) -> {
            files.computeIfAbsent(folder, unused -> new StringBuilder())
                    .append(new String(bytes, offset, length, UTF_8));
            runs.add(folder + " " + length);
        };
        return job.reduceLast(0, Tasks.source(Tasks.map(job, 0, resources).pieces()), sink, resources);
    }

    private TaskOutcome run(Consumer<Context> writer) throws IOException, JobFailure {
        return run(writing(writer).inFolders(), Tasks.ROOMY);
    }

    @Test
    void eachFolderGetsItsPairsInOrderAndTheTopGetsTheRest() throws Exception {
        run(context -> {
            emit(context, "b/c", "1");
            context.emit(Bytes.of("2"), new Bytes());
            emit(context, "b", "3");
            emit(context, "b/c", "4");
        });

        assertThat(files).hasToString("{=2\n, b=3\n, b/c=1\n4\n}");
    }

    @Test
    void foldersThatTakeTurnsAreWrittenInFewRunsWhateverTheMemory() throws Exception {
        Plan plan = writing(context ->
                        IntStream.range(0, 90_000).forEach(line -> emit(context, "f" + line % 3, "x".repeat(99))))
                .inFolders();
        TaskOutcome roomy = run(plan, Tasks.ROOMY);
        List<String> roomyRuns = List.copyOf(runs);

        assertThat(run(plan, 1 << 20)).isEqualTo(roomy);
        assertThat(runs).isEqualTo(roomyRuns).hasSize(9);
        assertThat(files.values()).allMatch(text -> text.length() == 3_000_000);
    }

    @Test
    void theDigestCoversWhichFolderEachByteIsIn() throws Exception {
        List<Digest> digests = new ArrayList<>();
        for (String folders : List.of("aab", "abb", "aac", "aaa")) {
            digests.add(run(context ->
                            folders.chars().forEach(folder -> emit(context, Character.toString(folder), "x")))
                    .digest());
        }

        assertThat(digests).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"..", "a/../b", "/a", "a/", "a//b", "_a=1", "a/_b", "a/.b", "a\\b", "a\nb", "a\ud800"})
    void aBadNameFailsTheJobEvenIfItSwallowsTheError(String folder) {
        assertThatThrownBy(() -> run(context -> assertThatThrownBy(() -> emit(context, folder, "x"))
                        .isInstanceOf(IllegalArgumentException.class)))
                .isInstanceOfSatisfying(
                        JobFailure.class,
                        failure -> assertThat(failure.detail()).contains("cannot be a folder's name"));
    }

    @Test
    void tooManyFoldersFailTheJob() throws Exception {
        run(context -> IntStream.range(0, FolderNames.MAX_PER_TASK).forEach(each -> emit(context, "f" + each, "x")));
        assertThat(files).hasSize(FolderNames.MAX_PER_TASK);

        assertThatThrownBy(() -> run(context -> IntStream.rangeClosed(0, FolderNames.MAX_PER_TASK)
                        .forEach(each -> emit(context, "f" + each, "x"))))
                .isInstanceOfSatisfying(
                        JobFailure.class,
                        failure -> assertThat(failure.detail()).contains("more partitions"));
    }

    @Test
    void aJobMustDeclareItsFolders() {
        assertThatThrownBy(() -> run(writing(context -> emit(context, "a", "x")), Tasks.ROOMY))
                .isInstanceOfSatisfying(
                        JobFailure.class,
                        failure -> assertThat(failure.detail()).contains("Plan.inFolders"));
    }
}
