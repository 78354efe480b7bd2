package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.client.JobState;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.wire.SubmitJob;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaPriorityTest {
    @ParameterizedTest
    @CsvSource({
        "HIGH,LOW,RUNNING,true",
        "HIGH,NORMAL,RUNNING,true",
        "NORMAL,LOW,STALLED,true",
        "HIGH,LOW,COMMITTED,false",
        "NORMAL,NORMAL,RUNNING,false",
        "LOW,HIGH,RUNNING,false"
    })
    void aQueryPassesOverOnlyAnUnfinishedSchemaJobOfALowerPriority(
            Priority ofQuery, Priority ofJob, JobState state, boolean passesOver) {
        PriorityOption option = new PriorityOption();
        option.level = ofQuery;
        SubmitJob job = SubmitJob.newBuilder().setPriority(ofJob.number()).build();

        assertThat(option.isHeldBackBy(job, () -> state)).isEqualTo(passesOver);
    }
}
