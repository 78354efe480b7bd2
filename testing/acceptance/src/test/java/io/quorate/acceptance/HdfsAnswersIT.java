package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.common.io.Closer;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Lab;
import io.quorate.client.Client;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.functional.FunctionalIO;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

@Order(40)
class HdfsAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared("--store hdfs");
    }

    @Test
    @Execution(CONCURRENT)
    void theCheckOfASiteFindsThatItsDataNodesSyncDeliveries() throws IOException {
        // Only the lab's own processes have its sockets.
        String settings =
                Files.readString(lab().home().resolve("sites/a/site.toml")).replaceAll(".*MachineSockets.*", "");
        Files.writeString(lab().home().resolve("sites/a/plain.toml"), settings);

        assertThat(lab().run("site check %s", lab().home().resolve("sites/a/plain.toml"))
                        .out())
                .contains("syncs delivered files");
    }

    /** Were the old digest bound, the correction would pass for damage, and be repaired from site d. */
    @Test
    @Execution(CONCURRENT)
    void aCorrectionThatKeepsAFilesLengthAndTimeIsWhatTheJobReads() throws IOException {
        List<String> stores = lab().describe().getAsJsonArray("sites").asList().stream()
                .map(site -> site.getAsJsonObject().get("storeUri").getAsString())
                .toList();
        for (String store : stores) {
            deliver(store, "replaced", "wrong\n", false);
            deliver(store, "rewritten", "stale\n", false);
        }
        lab().run("dataset hash corrected").expect(0);
        for (String store : stores.subList(0, 3)) {
            deliver(store, "replaced", "right\n", false);
            deliver(store, "rewritten", "fresh\n", true);
        }

        String warnings =
                lab().run("dataset adopt corrected corrected").expect(0).err();
        lab().commit("corrected", "--input corrected --job wordcount --partitions 1");
        assertThat(lab().result("corrected")).isEqualTo("fresh\t1\nright\t1\n");
        assertThat(warnings).contains("site d");
        JsonObject sites =
                lab().run("dataset hash corrected --json").expect(0).json().getAsJsonObject("sites");
        assertThat(sites.getAsJsonObject("a").get("readBytes").getAsLong()).isZero();
    }

    /** The NameNode learns of a file's first flush and of its end, and a DataNode syncs it only when it is closed. */
    @Test
    @Execution(CONCURRENT)
    void aFileThatItsWriterHasNotClosedIsHashedWithAllThatAReaderGetsButNotAdopted() throws IOException {
        try (Closer writers = Closer.create()) {
            flushAt(4, "unclosed/bank", false, writers);
            JsonObject sites =
                    lab().run("dataset hash unclosed --json").expect(0).json().getAsJsonObject("sites");
            assertThat(sites.getAsJsonObject("a").get("readBytes").getAsLong()).isEqualTo("first\nsecond\n".length());
            assertThat(lab().run("dataset adopt unclosed unclosed").expect(2).err())
                    .contains("unclosed/bank has not closed it");
        }
        try (Closer writers = Closer.create()) {
            flushAt(4, "unclosed/_log", false, writers);
            lab().run("dataset adopt unclosed unclosed").expect(0);
            flushAt(4, "unclosed/bank", true, writers);
            // The sites list their files again for the job, while the writers append to them.
            lab().commit("unclosed", "--input unclosed --job wordcount --partitions 1");
            assertThat(lackAfterRefillOfA("unclosed")).contains("bank has not closed it");
        }
        assertThat(lackAfterRefillOfA("unclosed")).isEmpty();
        assertThat(lab().result("unclosed")).isEqualTo("first\t1\nsecond\t1\n");
        lab().commit("closed-since", "--input unclosed --job wordcount --partitions 1");
        assertThat(lab().result("closed-since")).isEqualTo("first\t1\nsecond\t1\n");
    }

    @Test
    @Execution(CONCURRENT)
    void aFileThatIsDeliveredAgainCountsOnlyOnceItIsClosed() throws IOException {
        try (Closer writers = Closer.create()) {
            flushAt(4, "again/bank", false, writers);
            flushAt(4, "again/other", false, writers);
        }
        lab().run("dataset adopt again again").expect(0);
        try (Closer writers = Closer.create()) {
            flushAt(1, "again/bank", false, writers);
            assertThat(lackAfterRefillOfA("again")).contains("bank has not closed it");
            try (Closer besideIt = Closer.create()) {
                flushAt(1, "again/late._COPYING_", false, besideIt);
            }
            assertThat(lackAfterRefillOfA("again")).contains("bank has not closed it");
            JsonObject derived = lab().run("dataset derive again-c1 --from again --without other --json")
                    .expect(0)
                    .json();
            assertThat(derived.getAsJsonArray("holders").asList())
                    .extracting(JsonElement::getAsString)
                    .containsExactly("b", "c", "d");
        }
        assertThat(lackAfterRefillOfA("again")).isEmpty();
    }

    /** The command would refill the other tests' datasets too. */
    private String lackAfterRefillOfA(String dataset) {
        try (Client client = Client.open(lab().home())) {
            return client.refill(dataset, "a", Duration.ofMinutes(5)).lack().orElse("");
        }
    }

    /** The lab's DataNodes hang up on a writer that is idle for 10 s, which then cannot close its file. */
    private static void ensureClosed(Path file) throws IOException {
        try (var hdfs = (DistributedFileSystem) FileSystem.newInstance(file.toUri(), new Configuration())) {
            hdfs.recoverLease(file);
            Lab.awaitUntil(file + " is closed", () -> FunctionalIO.uncheckIOExceptions(() -> hdfs.isFileClosed(file)));
        }
    }

    /** Flushes two lines at so many sites, and leaves the files open. */
    private void flushAt(int sites, String path, boolean append, Closer writers) throws IOException {
        Configuration configuration = new Configuration();
        configuration.setInt("dfs.replication", 1);
        for (JsonElement site :
                lab().describe().getAsJsonArray("sites").asList().subList(0, sites)) {
            Path file = new Path(site.getAsJsonObject().get("storeUri").getAsString() + "/" + path);
            writers.register(() -> ensureClosed(file));
            FileSystem hdfs = writers.register(FileSystem.newInstance(file.toUri(), configuration));
            FSDataOutputStream out = append ? hdfs.append(file) : hdfs.create(file);
            for (String line : List.of("first\n", "second\n")) {
                out.writeBytes(line);
                out.hflush();
            }
        }
    }

    @Test
    @Execution(CONCURRENT)
    void aFileWithANameThatHdfsDoesNotAllowCanBePut() {
        lab().run(
                        "dataset put reserved %s",
                        lab().write("reserved", Map.of(".snapshot/a", "hidden\n", ":".repeat(200), "long\n")))
                .expect(0);
        assertThat(lab().run("dataset files reserved").expect(0).out()).contains(".snapshot/a", ":".repeat(200));
        lab().commit("reserved", "--input reserved --job wordcount --partitions 1");
        assertThat(lab().result("reserved")).contains("long\t1\n");
    }

    /** With the sender's time of modification, as {@code hadoop fs -put -p} leaves it. */
    private static void deliver(String store, String name, String text, boolean inPlace) throws IOException {
        Path file = new Path(store + "/corrected/" + name);
        Configuration configuration = new Configuration();
        configuration.setInt("dfs.replication", 1);
        try (FileSystem hdfs = FileSystem.newInstance(file.toUri(), configuration)) {
            if (inPlace) {
                assertThat(hdfs.truncate(file, 0)).isTrue();
            }
            try (OutputStream out = inPlace ? hdfs.append(file) : hdfs.create(file, true)) {
                out.write(text.getBytes(UTF_8));
            }
            hdfs.setTimes(file, 1_000, 1_000);
        }
    }
}
