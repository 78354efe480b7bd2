package io.quorate.hadoop.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.quorate.hadoop.launch.Backend;
import io.quorate.hadoop.launch.Program;
import io.quorate.hadoop.launch.Step;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DriverFileSystemTest implements Backend {
    private final List<String> refusals = new ArrayList<>();

    @TempDir
    Path folder;

    private Path input;
    private FileSystem local;
    private FileSystem cluster;

    @BeforeEach
    void startADriver() throws IOException {
        input = Files.writeString(Files.createDirectory(folder.resolve("in")).resolve("amounts"), "700");
        Files.createSymbolicLink(folder.resolve("link"), input.getParent());
        Session.open(
                new Program(
                        folder, List.of(), List.of(), List.of(), OptionalLong.empty(), folder, folder.resolve("trash")),
                this);
        local = FileSystem.newInstanceLocal(new Configuration());
        cluster = FileSystem.newInstance(new Configuration());
    }

    /** A withheld receipt follows the folder itself, and not a copy. */
    @Test
    void aRenameIntoAFolderThatDoesNotExistYetMovesTheSameFolder() throws IOException {
        Object inode = Files.getAttribute(input.getParent(), "fileKey");
        assertThat(local.rename(at("in"), at("archive/january/in"))).isTrue();
        assertThat(folder.resolve("archive/january/in/amounts")).hasContent("700");
        assertThat(Files.getAttribute(folder.resolve("archive/january/in"), "fileKey"))
                .isEqualTo(inode);
    }

    @Test
    void theDefaultFileSystemRenamesOntoNoFile() throws IOException {
        write(cluster, "amounts", "100");
        assertThat(cluster.rename(at("amounts"), at("in/amounts"))).isFalse();
        assertThat(cluster.rename(at("amounts"), at("in"))).isFalse();
        assertThat(input).hasContent("700");
        assertThat(folder.resolve("amounts")).hasContent("100");
    }

    @ParameterizedTest
    @CsvSource({"in/amounts, in/amounts", "in/amounts, in", "in, in", "in, .", "link/amounts, in/amounts", "in, link"})
    void aCopyBetweenTheFileSystemsUnderTheSameNameChangesNothing(String from, String to) throws IOException {
        cluster.copyFromLocalFile(at(from), at(to));
        cluster.copyToLocalFile(at(from), at(to));
        cluster.moveFromLocalFile(new org.apache.hadoop.fs.Path[] {at(from)}, at(to));
        cluster.moveToLocalFile(at(from), at(to));
        assertInputIsUntouched();
    }

    @Test
    void norDoesACopyThatTheDriverMakesItself() throws IOException {
        try (OutputStream out = cluster.create(at("in/amounts"))) {
            out.flush();
            Files.copy(input, out);
        }
        FileUtil.copy(local, at("in/amounts"), cluster, at("in/amounts"), false, cluster.getConf());
        assertInputIsUntouched();
        assertThat(folder.resolve("trash")).doesNotExist();
    }

    @Test
    void aDriverMayClearThePlaceOfItsUpload() throws IOException {
        assertThat(cluster.delete(at("in"), true)).isTrue();
        assertThat(cluster.exists(at("in"))).isFalse();
        cluster.mkdirs(at("in"));
        cluster.copyFromLocalFile(at("in/amounts"), at("in"));
        assertInputIsUntouched();
    }

    @Test
    void neitherFileSystemDestroysAFileOfTheOthers() throws IOException {
        cluster.copyFromLocalFile(at("in"), at("in"));
        for (FileSystem files : List.of(cluster, local)) {
            assertRefused(() -> files.delete(at("in"), true));
            assertRefused(() -> files.rename(at("in"), at("done")));
            assertRefused(() -> write(files, "link/amounts", "1"));
        }
        write(local, "other", "1");
        assertRefused(() -> local.rename(at("other"), at("in/amounts")));
        assertInputIsUntouched();
    }

    @Test
    void whatOneHasDeletedComesBackWhenTheOtherLooksForIt() throws IOException {
        cluster.delete(at("in/amounts"), false);
        assertRefused(() -> local.listStatus(at("in")));
        assertInputIsUntouched();
        local.delete(at("in"), true);
        assertRefused(() -> cluster.exists(at("in")));
        assertInputIsUntouched();
    }

    @Test
    void aFolderIsNotCopiedIntoItselfWithoutEnd() {
        assertRefused(() -> FileUtil.copy(local, at("in"), cluster, at("in"), true, cluster.getConf()));
        assertInputIsUntouched();
    }

    @Test
    void aFileThatTheDriverHasNeverUsedGoesToTheTrashAndItsOwnDoesNot() throws IOException {
        write(cluster, "in/amounts", "1");
        assertThat(input).hasContent("1");
        write(cluster, "in/own", "2");
        assertThat(cluster.rename(at("in"), at("old"))).isTrue();
        assertThat(cluster.delete(at("old"), true)).isTrue();
        assertThat(inTrash(input)).hasContent("700");
        assertThat(inTrash(folder.resolve("old"))).doesNotExist();
    }

    @Test
    void anEarlierOutputLeavesTheTrashOnceAJobHasReplacedIt() throws IOException {
        Path part = Files.writeString(input.resolveSibling("part-r-00000"), "1");
        cluster.delete(at("in"), true);
        assertThat(inTrash(part)).exists();
        Session.current().disk.jobWrote(SharedDisk.Side.DEFAULT, input.getParent());
        assertThat(inTrash(part)).doesNotExist();
        assertThat(inTrash(input)).hasContent("700");
    }

    @Test
    void readingOrRewritingAFileGivesNoRightToDestroyIt() throws IOException {
        for (int upload = 0; upload < 2; upload++) {
            try (OutputStream out = cluster.create(at("in/amounts"))) {
                Files.copy(input, out);
            }
            cluster.open(at("in/amounts")).close();
        }
        assertInputIsUntouched();
        cluster.delete(at("in"), true);
        assertThat(inTrash(input)).hasContent("700");
    }

    @Test
    void aDownloadMayTakeThePlaceOfWhatTheOtherFileSystemHasDeleted() throws IOException {
        cluster.delete(at("in"), true);
        write(cluster, "total", "1");
        cluster.copyToLocalFile(at("total"), at("in/amounts"));
        assertThat(input).hasContent("1");
    }

    @Test
    void aJobIsRefusedIfClearingItsFolderHasLeftNothingToUpload() throws IOException {
        cluster.delete(at("in"), true);
        cluster.mkdirs(at("in"));
        JobConf job = new JobConf();
        job.set(FileInputFormat.INPUT_DIR, cluster.makeQualified(at("in")).toString());
        assertRefused(() -> Session.current().run(job));
        assertInputIsUntouched();
    }

    @Test
    @ExpectedToFail(
            value = "the target is truncated through java.io, which nothing here sees",
            withExceptions = AssertionError.class)
    void aDownloadToAJavaFileOfTheSameNameChangesNothing() throws IOException {
        FileUtil.copy(cluster, at("in/amounts"), input.toFile(), false, cluster.getConf());
        assertInputIsUntouched();
    }

    private void assertInputIsUntouched() {
        assertThat(input).hasContent("700");
        assertThat(input.getParent().toFile().list()).containsExactly("amounts");
    }

    private void assertRefused(ThrowingCallable call) {
        refusals.clear();
        assertThatIOException().isThrownBy(call);
        assertThat(refusals).first().asString().contains("/in", "different paths");
    }

    private void write(FileSystem files, String name, String content) throws IOException {
        try (OutputStream out = files.create(at(name))) {
            out.write(content.getBytes(UTF_8));
        }
    }

    private org.apache.hadoop.fs.Path at(String name) {
        return new org.apache.hadoop.fs.Path(folder.toString(), name);
    }

    private Path inTrash(Path file) {
        return Path.of(folder + "/trash" + file);
    }

    @Override
    public String nameOfUpload(int step) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<SortedMap<String, Long>> filesOf(String dataset) {
        return Optional.empty();
    }

    @Override
    public Result run(Step step) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void refuse(String reason) {
        refusals.add(reason);
    }
}
