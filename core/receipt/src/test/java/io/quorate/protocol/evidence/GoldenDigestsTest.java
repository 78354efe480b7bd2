package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Paperwork.digest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Ed25519;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.JobResult;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.ShippedFile;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Changing any of these makes every old receipt invalid. The values are the examples in docs/reference/receipts.md,
 * and were computed from the layouts by a separate program.
 */
class GoldenDigestsTest {
    private static final Specification SPECIFICATION = Paperwork.SPECIFICATION.toBuilder()
            .addParameters(Parameter.newBuilder().setName("k").setValue("v"))
            .addFiles(ShippedFile.newBuilder().setName("rates").setDigest(digest("rates")))
            .build();

    @Test
    void specification() {
        assertThat(Digests.hex(Digests.of(SPECIFICATION)))
                .isEqualTo("bcb6dcc4201427416615e0e946f01a0a878d43262ee0619fe13e9170fc33ee74");
        assertThat(Digests.hex(Digests.jobKey("job", Digests.of(SPECIFICATION))))
                .isEqualTo("c8834c86c06933fdad2b57e09d44e51832ef8900bc3464ee2710328538bd8c39");
    }

    @Test
    void result() {
        JobResult result = Paperwork.result("job").toBuilder()
                .setSpecificationDigest(Digests.of(SPECIFICATION))
                .build();
        assertThat(Digests.hex(Digests.ofParts(result.getPartsList())))
                .isEqualTo("0ac347ddef4c0faee616c4c49d8aca97f8318fc7db880166fcc773c5f7300ba5");
        assertThat(Digests.hex(Digests.of(result)))
                .isEqualTo("e5ba991c114214d9e11303a39ddc5b937e66a73911da05eb67b8cb735f5a7267");
    }

    @Test
    void stripes() {
        ByteString specification = Digests.of(
                SPECIFICATION.toBuilder().setStripes(3).setSplitsPerMap(2).build());
        assertThat(Digests.hex(specification))
                .isEqualTo("c47edc7f49db15a31c745fb9fb6f95c749a5bc64f11f1fa91d91c4a6cc3f5c7a");
        JobResult result = Paperwork.result("job").toBuilder()
                .setSpecificationDigest(specification)
                .setStripe(2)
                .build();
        assertThat(Digests.hex(Digests.of(result)))
                .isEqualTo("734ab48d819b6fe18263be7dfcb423c4a747de6bc09ff591ac8798f73ec8991a");
    }

    @Test
    void severalInputsInPackedMaps() {
        Specification.Builder job = SPECIFICATION.toBuilder().setMapBytes(500);
        job.addMoreInputsBuilder()
                .setDataset("rates")
                .setManifestDigest(digest("rates"))
                .setFirstFile(3);
        assertThat(Digests.hex(Digests.of(job.build())))
                .isEqualTo("cb96782a59eacedba1db64b32149f59ef23a61a42db192014b306db184aa63ae");
    }

    @Test
    void lineage() {
        assertThat(Digests.hex(Digests.lineage(List.of(digest("one"), digest("three")))))
                .isEqualTo("d6c928aad0bfb464e279303bdb7662cc45964f76638e9ab9b5236febd4f3708c");
    }

    @Test
    void whatASignatureCovers() {
        Signed signed = new Paperwork("ours")
                .sign("a", Precommit.newBuilder().setName("job/job").build());
        ByteString covered = ByteString.fromHex("9d278a01321f529e7f9f5ef4c1d4f3c5c0cd0199af2cc39dcec2cd694d5c34fe");
        assertThat(signed.getSignature()).isEqualTo(new Ed25519().sign(digest("a"), covered));
    }

    @Test
    void aManifestIsSortedByBytesAndEncodedOneWay() {
        // As UTF-16, which Java's strings compare, these two paths sort the other way round.
        Manifest manifest =
                Manifests.of(List.of(file(Character.toString(0x10000), 300), file(Character.toString(0xFF21), 0)));
        assertThat(Digests.hex(manifest.toByteString()))
                .isEqualTo("0a08" + "0a03efbca1" + "1a01ff" + "0a0c" + "0a04f0908080" + "10ac02" + "1a01ff");
    }

    private static ManifestFile file(String path, long lengthBytes) {
        return ManifestFile.newBuilder()
                .setPath(path)
                .setLengthBytes(lengthBytes)
                .setDigest(ByteString.fromHex("ff"))
                .build();
    }
}
