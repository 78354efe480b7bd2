package io.quorate.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.quorate.coordinator.engine.EngineSettings;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Levels;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SiteConfigurationTest {
    private static final String SITE = """
            name = "a"
            federation = "federation.toml"
            identity = "keys-a"
            state = "state"
            listen = "0.0.0.0:7400"
            console = "127.0.0.1:7401"
            [peers]
            b = "relay:7402"
            [store]
            uri = "hdfs://names:8020/quorate"
            [store.hadoop]
            dfs.replication = 2
            [engine]
            classpath = ["engine.jar", "lib/*"]
            heap = "2G"
            cores = 4
            [engine.spark]
            "spark.driver.host" = "a0"
            [timing]
            silence = "10s"
            """;

    @TempDir
    Path folder;

    @BeforeEach
    void writeFederation() {
        List<SiteEntry> sites = Stream.of("a", "b", "c")
                .map(name -> new SiteEntry(
                        Identity.create(folder.resolve("keys-" + name), name).member(),
                        HostAndPort.fromParts(name, 7400)))
                .toList();
        FederationFile.create(0, sites, List.of()).write(folder.resolve(FederationFile.NAME));
    }

    @Test
    void anOperatorApprovesOnlyTheLevelThatTheFileNames() throws IOException {
        int newest = Levels.CURRENT.newest();

        assertThat(read(SITE).approvesNewestLevel()).isFalse();
        assertThat(read("approve_level = " + (newest - 1) + "\n" + SITE).approvesNewestLevel())
                .isFalse();
        assertThat(read("approve_level = " + newest + "\n" + SITE).approvesNewestLevel())
                .isTrue();
        assertThatThrownBy(() -> read("approve_level = " + (newest + 1) + "\n" + SITE))
                .hasMessageContaining("approve_level is above");
    }

    @Test
    void settingsReachThePartsTheyAreFor() throws IOException {
        SiteConfiguration site = read(SITE);

        assertThat(site.peers()).map(peer -> peer.address().toString()).containsExactly("relay:7402", "c:7400");
        assertThat(site.timing().silenceMillis()).isEqualTo(10_000);
        assertThat(site.engine().javaArguments()).contains("-Xmx2g", folder + "/engine.jar:" + folder + "/lib/*");
        assertThat(site.engine().properties())
                .containsEntry("cores", "4")
                .containsEntry("store.site", "a")
                .containsEntry(
                        "store.federation",
                        Digests.hex(site.federation().federation().id()))
                .containsEntry("hadoop.dfs.replication", "2")
                .containsEntry("spark.driver.host", "a0");
        assertThat(site.engine().toString()).doesNotContain("keys-a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cores = 4      | coers = 4      | engine.coers is not a setting
            cores = 4      | cores = 0      | engine.cores must be from 1
            2G             | lots           | engine.heap is wrong
            classpath      | jvm_options    | engine.classpath is missing
            spark.driver   | driver         | engine.spark.driver.host must start with
            driver.host    | files          | engine.spark.spark.files would make Spark hand these files to anyone
            driver.host    | jars           | engine.spark.spark.jars would make Spark hand these files to anyone
            b = "relay     | e = "relay     | peers.e is not a setting
            10s            | 10             | timing.silence is wrong
            10s            | 600ms          | timing.silence must be at least two heartbeats
            127.0.0.1      | 0.0.0.0        | console is wrong
            hdfs://names:8020 | ''          | store.uri is wrong
            cores = 4      | master = "spark://m:7077" | engine.secret_file is missing
            cores = 4      | secret_file = "absent" | engine.secret_file is wrong
            cores = 4      | spark_home = "absent" | engine.spark_home is wrong
            cores = 4      | task_sandbox = "optional" | engine.task_sandbox must be left out
            keys-a         | keys-b         | identity does not hold the keys
            name = "a"     | name = "e"     | name must be one of
            """)
    void aMistakeIsRefusedByName(String good, String bad, String message) {
        assertThatThrownBy(() -> read(SITE.replace(good, bad)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("site.toml: " + message);
    }

    @Test
    void aProvidersSparkComesAfterTheEnginesLibrariesAndIsShownInTheSandbox() throws IOException {
        SiteConfiguration site = readWithSpark("spark-core_2.12-3.5.1-vendor-2.jar", "sandbox = 'bubblewrap'");

        assertThat(site.engine().javaArguments())
                .contains(folder + "/engine.jar:" + folder + "/lib/*:" + folder + "/spark/jars/*");
        assertThat(site.engine().sandbox().orElseThrow().readable()).contains(folder.resolve("spark/jars"));
    }

    @Test
    void anEngineThatRunsTasksItselfKeepsTheFullCompiler() throws IOException {
        String limit = "-XX:MaxInlineLevel=4";

        assertThat(read(SITE).engine().javaArguments()).doesNotContain(limit);
        assertThat(read(SITE.replace("[engine]", "[engine]\nmaster = 'yarn'"))
                        .engine()
                        .javaArguments())
                .contains(limit);
    }

    @Test
    void aSparkThatIsTooOldIsRefusedWithItsVersion() {
        assertThatThrownBy(() -> readWithSpark("spark-core_2.12-3.4.4.jar", ""))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("holds Spark 3.4.4, which is not supported");
    }

    @Test
    void aKubernetesMasterIsAcceptedAndNeedsSparksJarForIt() throws IOException {
        String master = "k8s://https://cluster:6443";

        SiteConfiguration site = readWithSpark("spark-core_2.13-4.0.1.jar", "master = '" + master + "'");

        assertThat(site.engine().properties()).containsEntry("master", master);
        assertThat(SparkHome.at(folder.resolve("spark")).missingJarFor(master)).contains("spark-kubernetes");
    }

    @Test
    void aClustersExecutorsAreProbedWithAFileThatOnlyTheCoordinatorsUserCanRead() throws IOException {
        String cluster = "master = 'yarn'\n";
        EngineSettings engine = read(SITE.replace("cores = 4", cluster + "sandbox = 'bubblewrap'"))
                .engine();

        assertThat(engine.properties())
                .containsEntry(
                        "private.file",
                        EngineSettings.propertiesIn(engine.folder()).toString())
                .containsEntry("sandboxed", "true");
        assertThat(read(SITE.replace("cores = 4", cluster)).engine().properties())
                .containsEntry("sandboxed", "false");
        assertThat(read(SITE).engine().properties()).doesNotContainKeys("private.file", "keys.file");
    }

    /** No state folder has been made here, as on a machine with which only the keys' folder is shared. */
    @Test
    void anExecutorThatCanReadTheKeysAloneIsNoticedToo() throws IOException {
        EngineSettings engine = read(SITE.replace("cores = 4", "master = 'yarn'\nsandbox = 'bubblewrap'"))
                .engine();

        assertThat(Path.of(engine.properties().get("keys.file")))
                .isReadable()
                .isEqualTo(folder.resolve("keys-a").resolve(Identity.FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exchange_memory = "1G" | spark.quorate.exchange.memory | 1073741824b
            keep_size = 0        | keep.mib           | 0
            keep_size = "0"      | keep.mib           | 0
            keep_size = "100G"   | keep.mib           | 102400
            keep_size = 2097152  | keep.mib           | 2
            keep_for = "36h"     | keep.seconds       | 129600
            task_limit = "10m"   | task.limit.seconds | 600
            machine = 7          | machine            | 7
            rehearsal_scenes = 0 | rehearsal.scenes   | 0
            compression = "none" | compression        | none
            compression = "lz4"  | compression        | lz4
            compression = "auto" | compression        | auto
            """)
    void documentedValuesReachTheEngine(String line, String property, String value) throws IOException {
        assertThat(read(SITE.replace("cores = 4", line)).engine().properties()).containsEntry(property, value);
    }

    private SiteConfiguration readWithSpark(String jar, String line) throws IOException {
        Files.createFile(Files.createDirectories(folder.resolve("spark/jars")).resolve(jar));
        return read(SITE.replace("cores = 4", "spark_home = 'spark'\n" + line));
    }

    private SiteConfiguration read(String text) throws IOException {
        return SiteConfiguration.read(Files.writeString(folder.resolve("site.toml"), text));
    }
}
