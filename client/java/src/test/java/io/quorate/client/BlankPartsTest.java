package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Proposal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BlankPartsTest extends WithFakeSites {
    private Path result;

    @BeforeEach
    void getALazyOutputWhoseSecondPartHasRecordsWithoutBytes() {
        result = folder.resolve("result");
        federation
                .client()
                .submit(request("lazy").partitions(2).parameter(ResultFolder.OMIT_EMPTY_PARTS, "true"), AMPLE);
        federation.signedCounters = List.of(Counter.newBuilder()
                .setName("quorate::BLANK_PART_00001")
                .setValue(1)
                .build());
        federation.commit("lazy", "", "");
        Proposal.Builder outcome = federation.register.get(Names.OUTCOME + "lazy").toBuilder();
        outcome.getCommittedBuilder().addCountersBuilder().addAllTotals(federation.signedCounters);
        federation.register.put(outcome.getName(), outcome.build());
        federation.client().get("lazy", result);
    }

    @Test
    void theFileOfThatPartMayNotBeRemoved() throws IOException {
        assertThat(ResultFolder.verify(federation.verifier, result).parts()).hasSize(2);
        Files.deleteIfExists(result.resolve("part-r-00001"));
        assertFails(UNVERIFIED, "part-r-00001 is missing", () -> ResultFolder.verify(federation.verifier, result));
    }

    @Test
    void noneMayBeAddedForAPartWithoutRecords() throws IOException {
        Files.createFile(result.resolve("part-r-00000"));
        assertFails(UNVERIFIED, "part-r-00000 is not part", () -> ResultFolder.verify(federation.verifier, result));
    }
}
