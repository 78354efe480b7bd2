package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.hadoop.TwoInputs;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.jobs.Origins;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Jobs that read several datasets. Both of these have a file {@code a}. */
@Order(11)
class SeveralInputsIT {
    private static final String BOTH = "east:a@0\tone\neast:a@4\ttwo\neast:late/b@0\tsix\nwest:a@0\tseven\n";
    private static Lab lab;
    private static String origins;
    private static Path east;
    private static Path west;

    @BeforeAll
    static void putTwoDatasets() {
        lab = Lab.shared(Labs.EMBEDDED);
        origins = "--partitions 1 --jar " + JobJar.PATH + " --class " + Origins.class.getName();
        east = lab.write("sides/east", Map.of("a", "one\ntwo\n", "late/b", "six\n", "_SUCCESS", "x\n"));
        west = lab.write("sides/west", Map.of("a", "seven\n"));
        lab.run("dataset put east %s", east).expect(0);
        lab.run("dataset put west %s", west).expect(0);
    }

    @Test
    @Execution(CONCURRENT)
    void aMapperKnowsTheDatasetFileAndOffsetOfEachLineAndTheResultCanBeAnInput() {
        lab.run("submit sides --input west --input east --split-size 3 " + origins)
                .expect(0);
        Path result = lab.file("sides-result");
        assertThat(lab.run("get sides %s", result).expect(0).out()).contains("(input west, east)");
        assertThat(Lab.joinParts(result)).isEqualTo(BOTH);
        assertThat(lab.run("submit sides --input west " + origins).expect(3).err())
                .contains("west, east");

        lab.run("dataset from-job sides-result sides").expect(0);
        lab.run("submit sides-sorted --input west --input sides-result --job sort --partitions 2")
                .expect(0);
        assertThat(lab.result("sides-sorted").lines()).hasSize(5).isSorted().contains("seven", "west:a@0\tseven");
    }

    @Test
    @Execution(CONCURRENT)
    void aTrialGivesTheSame() {
        Path output = lab.file("sides-tried");
        lab.run("try --input %s --input %s --output %s " + origins, west, east, output)
                .expect(0);
        assertThat(Lab.joinParts(output)).isEqualTo(BOTH);
    }

    @Test
    @Execution(CONCURRENT)
    void aScriptIsToldItsDataset() {
        Path script = lab.write(
                        "side-script",
                        Map.of(
                                "side.sh",
                                "#!/bin/sh\nsed \"s,^,$quorate_input_dataset $mapreduce_map_input_file $mapreduce_task_partition ,\"\n"))
                .resolve("side.sh");
        lab.run("submit sides-streamed --input west --input east --mapper side.sh --file %s", script)
                .expect(0);
        assertThat(lab.result("sides-streamed").lines())
                .containsExactlyInAnyOrder(
                        "west quorate:/west/a 0 seven\t",
                        "east quorate:/east/a 1 one\t",
                        "east quorate:/east/a 1 two\t",
                        "east quorate:/east/late/b 2 six\t");
    }

    @Test
    @Execution(CONCURRENT)
    void aHadoopJobReadsTwoDatasetsAndALocalFile() {
        Path local = lab.write("side-local", Map.of("a", "nine\n"));
        Path output = lab.file("sides-hadoop");
        lab.run(
                        "hadoop sides-hadoop %s %s quorate:/east/a quorate:/west %s",
                        JobJar.pack("hadoop"), TwoInputs.class.getName(), output)
                .expect(0);
        assertThat(Lab.joinParts(output)).isEqualTo("0\tone\n0\tseven\n4\ttwo\n");

        Path mixed = lab.file("sides-mixed");
        lab.run("hadoop sides-mixed %s %s %s west %s", JobJar.pack("hadoop"), TwoInputs.class.getName(), local, mixed)
                .expect(0);
        assertThat(Lab.joinParts(mixed)).isEqualTo("0\tnine\n0\tseven\n");
    }

    @Test
    @Execution(CONCURRENT)
    void anInputThatIsUnknownOrNamedTwiceIsRefused() {
        assertThat(lab.run("submit sides-bad --input east --input south --job sort")
                        .expect(2)
                        .err())
                .contains("no dataset south");
        assertThat(lab.run("submit sides-bad --input east --input east --job sort")
                        .expect(2)
                        .err())
                .contains("named twice");
    }
}
