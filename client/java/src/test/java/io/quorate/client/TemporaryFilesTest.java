package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TemporaryFilesTest extends WithFakeSites {
    private static final String HALF = "21/a.csv._COPYING_";

    private void deliver(long lengthBytes, String... paths) {
        Manifest manifest = Manifests.of(Stream.of(paths)
                .map(path -> ManifestFile.newBuilder()
                        .setPath(path)
                        .setLengthBytes(lengthBytes)
                        .setDigest(Digests.sha256(ByteString.copyFromUtf8(path)))
                        .build())
                .toList());
        federation.sites.values().forEach(site -> site.roots.put("inbox", manifest));
    }

    @Test
    void adoptLeavesTheNameFreeUntilAnUploadHasEnded() {
        for (String path : List.of(HALF, "21/a.tmp", "21/.a.csv.part", "21/.a.csv.Ab3xQz")) {
            for (long lengthBytes : new long[] {0, 65_536}) {
                deliver(lengthBytes, "07/a.csv", path);
                assertFails(REFUSED, path, () -> federation.client().adopt("second", "inbox", AMPLE));
            }
            assertFails(REFUSED, path, () -> federation.client().adopt("second", "inbox", List.of("07/*"), AMPLE));
        }
        deliver(100, "07/a.csv", "21/a.csv");
        assertThat(federation.client().adopt("second", "inbox", AMPLE).dataset().totalBytes())
                .isEqualTo(200);
    }

    @Test
    void halfAnUploadThatIsBoundOnPurposeIsNotTheExpectedFileAndNoJobReadsIt() {
        deliver(100, "07/a.csv", HALF);
        Client client = federation.client();
        for (String line : List.of("21/*", HALF, "0".repeat(64) + "  " + HALF)) {
            assertFails(
                    REFUSED,
                    "lacks 21/",
                    () -> client.adoptWithTemporaryFiles("second", "inbox", Optional.of(List.of(line)), AMPLE));
        }
        client.adoptWithTemporaryFiles("second", "inbox", Optional.of(List.of("07/*")), AMPLE);
        assertThat(client.adopt("second", "inbox", AMPLE).holders()).hasSizeGreaterThan(2);

        assertFails(REFUSED, HALF, () -> client.submit(JobRequest.of("count", "second", code), AMPLE));
        assertThat(federation.register).doesNotContainKey("job/count");
    }

    @Test
    void theFileBesideAMarkerIsHalfAnUploadToo() throws IOException {
        deliver(100, "07/a.csv", "b.csv", "b.csv.aria2");
        Client client = federation.client();
        assertFails(REFUSED, "b.csv, b.csv.aria2", () -> client.adopt("second", "inbox", AMPLE));
        assertFails(
                REFUSED,
                "lacks b.csv",
                () -> client.adoptWithTemporaryFiles("second", "inbox", Optional.of(List.of("b.csv")), AMPLE));

        client.adoptWithTemporaryFiles("second", "inbox", Optional.empty(), AMPLE);
        List<String> marker = List.of("b.csv.aria2");
        assertFails(REFUSED, "keep b.csv", () -> client.derive("third", "second", Optional.empty(), marker, AMPLE));

        Files.writeString(input.resolve("b.csv"), "whole\n");
        BindDataset base = BindDataset.newBuilder().setRoot("inbox").build();
        Manifest delivered = federation.site("a").roots.get("inbox");
        List<String> both = List.of("b.csv", "b.csv.aria2");
        TemporaryFiles.refuseToUnmark(
                "third", LocalDataset.derive(base, delivered, Optional.of(input), marker, Optional.empty()), marker);
        TemporaryFiles.refuseToUnmark(
                "third", LocalDataset.derive(base, delivered, Optional.empty(), both, Optional.empty()), both);
    }

    @Test
    void putAndDeriveRefuseHalfATransfer() throws IOException {
        Files.writeString(input.resolve("more.csv.filepart"), "three\nfo");
        assertFails(REFUSED, "more.csv.filepart", () -> federation.client().put("second", input, AMPLE));
        assertFails(
                REFUSED,
                "more.csv.filepart",
                () -> federation.client().derive("second", "night", Optional.of(input), List.of(), AMPLE));
        assertThat(federation.register).doesNotContainKey("dataset/second");
    }

    @Test
    void aNameThatMayBeAPersonsStopsOnlyASettlement() throws IOException {
        Files.writeString(input.resolve("more.tmp"), "three\n");
        federation.client().put("second", input, AMPLE);
        assertThat(federation
                        .client()
                        .submit(JobRequest.of("count", "second", code), AMPLE)
                        .warnings())
                .anyMatch(warning -> warning.contains("more.tmp"));
        for (String job : List.of(JobCode.SETTLEMENT, JobCode.STATEMENTS)) {
            assertFails(
                    REFUSED, "more.tmp", () -> TemporaryFiles.checkInput(job, "second", List.of("lines", "more.tmp")));
        }
    }
}
