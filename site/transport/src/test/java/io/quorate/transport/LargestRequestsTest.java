package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.ManifestFile;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** A site takes the largest request that a correct client sends. */
class LargestRequestsTest {
    @Test
    void aFullBatchOfFilesToChecksumHasFewEnoughFields() {
        ManifestFile file = ManifestFile.newBuilder()
                .setPath("bank-07.csv")
                .setLengthBytes(1)
                .setDigest(ByteString.copyFrom(new byte[32]))
                .setRoot("base")
                .build();
        ChecksumFiles request = ChecksumFiles.newBuilder()
                .setRoot("night")
                .addAllFiles(Collections.nCopies(Limits.MAX_CHECKSUMMED_FILES, file))
                .build();

        assertThat(new GuardedParser<>(ChecksumFiles.getDefaultInstance(), RequestGuard.MAX_FIELDS)
                        .parse(request.toByteString().newInput()))
                .isPresent();
    }
}
