package io.quorate.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.Abortable;
import org.apache.hadoop.fs.CommonPathCapabilities;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.StreamCapabilities;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectUploadsTest {
    private static final List<String> REQUESTS = new ArrayList<>();

    /** As S3A: an object appears when its stream is closed, unless that was aborted. Its rename copies, and then fails. */
    public static final class Bucket extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("uploads:///");
        }

        @Override
        public boolean hasPathCapability(Path path, String capability) {
            return capability.equals(CommonPathCapabilities.ABORTABLE_STREAM);
        }

        @Override
        public FSDataOutputStream create(Path path, boolean overwrite) {
            return new FSDataOutputStream(new Upload(pathToFile(path).toPath()), null);
        }

        @Override
        public boolean rename(Path from, Path to) throws IOException {
            Files.copy(pathToFile(from).toPath(), pathToFile(to).toPath());
            throw new IOException("503 Slow Down");
        }

        @Override
        public boolean delete(Path path, boolean recursive) throws IOException {
            REQUESTS.add("DELETE " + path.getName());
            return super.delete(path, recursive);
        }
    }

    private static final class Upload extends ByteArrayOutputStream implements Abortable, StreamCapabilities {
        private final java.nio.file.Path file;

        Upload(java.nio.file.Path file) {
            this.file = file;
        }

        @Override
        public boolean hasCapability(String capability) {
            return capability.equals(ABORTABLE_STREAM);
        }

        @Override
        public AbortableResult abort() {
            REQUESTS.add("ABORT " + toString(UTF_8));
            return null;
        }

        @Override
        public void close() throws IOException {
            REQUESTS.add("PUT " + toString(UTF_8));
            Files.createDirectories(file.getParent());
            Files.write(file, toByteArray());
        }
    }

    @TempDir
    java.nio.file.Path folder;

    private HadoopVolume open() throws IOException {
        REQUESTS.clear();
        return new HadoopVolume(URI.create("uploads://" + folder), Map.of("fs.uploads.impl", Bucket.class.getName()));
    }

    @Test
    void anUnwantedDraftIsNeverUploaded() throws IOException {
        try (HadoopVolume volume = open();
                Draft draft = new Draft(volume, "part")) {
            draft.write("unwanted".getBytes(UTF_8), 0, 8);
            REQUESTS.clear();
        }

        assertThat(REQUESTS)
                .anyMatch(request -> request.startsWith("ABORT"))
                .noneMatch(request -> request.startsWith("PUT"));
    }

    @Test
    void aNameThatHasAppearedIsNeverDeletedAfterAFailedRename() throws IOException {
        try (HadoopVolume volume = open()) {
            for (String text : List.of("first", "second")) {
                Draft.write(volume, "blobs/part", text.getBytes(UTF_8));
                assertThat(folder.resolve("blobs/part")).hasContent(text);
            }
        }

        assertThat(REQUESTS).doesNotContain("DELETE part");
    }
}
