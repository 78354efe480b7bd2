package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Jobs;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Plan;
import io.quorate.api.RejectLimit;
import io.quorate.api.Round;
import io.quorate.api.SplitMapper;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A mapper or reducer that drives itself sees what an ordinary one sees, however its splits are joined or sampled. */
class AdapterRunTest {
    private static final Resources RESOURCES = Tasks.resources(Tasks.ROOMY, false);

    private final List<Object> seen = new ArrayList<>();

    /** Each file is a dataset of its own, and has two splits of one line. */
    private record EqualFiles(int files) implements NumberedFiles {
        @Override
        public long lengthBytes(int file) {
            return 4;
        }

        @Override
        public long splitBytes() {
            return 2;
        }

        @Override
        public String path(int file) {
            return "dataset-" + file + "/today";
        }

        @Override
        public String pathInDataset(int file) {
            return "today";
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) {
            System.arraycopy("a\nb\n".getBytes(UTF_8), (int) positionBytes, target, offset, length);
        }
    }

    @Test
    void everyMethodOfTheContextIsForwarded() {
        assertThat(Stream.of(AdapterRun.class.getDeclaredMethods()).map(Method::getName))
                .containsAll(Stream.of(Context.class.getMethods())
                        .map(Method::getName)
                        .toList());
    }

    @Test
    void onlyConveniencesHaveADefault() {
        assertThat(Stream.of(Context.class.getMethods())
                        .filter(Method::isDefault)
                        .map(Method::getName))
                .containsExactlyInAnyOrder("emit", "emitAll");
        assertThat(Stream.of(InputFiles.class.getMethods())
                        .filter(Method::isDefault)
                        .map(Method::getName))
                .containsExactly("file");
    }

    @Test
    void joinedSplitsKeepTheirOwnNumbersAndNames() throws Exception {
        SplitMapper mapper = (split, context) -> seen.add(context.index() + " " + context.inputName());
        LoadedJob job = Tasks.job(Plan.map(() -> mapper).reduce(Tasks.copying()), 1);
        List<Split> joined = List.of(new Split(1, 2, 2), new Split(2, 0, 2), new Split(2, 2, 2));

        Tasks.finish(job.map(1, new EqualFiles(3), joined, List.of(0), RESOURCES));

        assertThat(seen).containsExactly("3 dataset-1/today", "4 dataset-2/today", "5 dataset-2/today");
    }

    @Test
    void aPartitionReducerGetsTheLimitAndWritesFolders() throws Exception {
        Parameters limit = new Parameters(Map.of(RejectLimit.PARAMETER, "0"));
        LoadedJob job = Tasks.job(Jobs.plan(getClass().getClassLoader(), Judging.class.getName(), limit), 1);
        PartSink sink = (folder, bytes, offset, length) -> seen.add(folder);

        var unused = job.reduceLast(0, Tasks.source(Tasks.map(job, 0, RESOURCES).pieces()), sink, RESOURCES);

        assertThat(seen).containsExactly("own-limit");
    }

    public static final class Judging implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            PartitionReducer reducer = (keys, context) -> context.emitTo(
                    context.rejectLimit().equals(RejectLimit.DEFAULT) ? "default" : "own-limit",
                    Bytes.of("k"),
                    Bytes.of("v"));
            return Tasks.emitting(List.of())
                    .reduce(Round.of(() -> reducer).judgingFiles())
                    .inFolders();
        }
    }

    @Test
    void aSampleMayMeetMoreCountersThanOneTaskMayHave() throws Exception {
        Mapper mapper = (line, context) -> {
            context.counter(context.inputName()).add(1);
            context.emit(line, line);
        };
        LoadedJob job = Tasks.job(Plan.map(() -> mapper).reduce(Tasks.copying().partitionedByRange()), 3);

        TaskOutcome outcome = Tasks.finish(job.map(0, new EqualFiles(300), new Split(0, 0, 2), RESOURCES))
                .outcome();

        assertThat(outcome.counters()).containsOnlyKeys("dataset-0/today");
    }
}
