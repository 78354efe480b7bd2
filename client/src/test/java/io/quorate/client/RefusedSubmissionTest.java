package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefusedSubmissionTest extends WithFakeSites {

    /** Sites weigh their memory only when a client offers a job, and support whatever valid job a peer proposes. */
    @Test
    @ExpectedToFail(
            value = "a job that the sites refuse has been signed and sent, so a liar can have its ID bound later",
            withExceptions = AssertionError.class)
    void aLiarHasNothingToReplayAfterASubmissionWasRefused() {
        federation.sites.values().forEach(site -> site.mostTasks = 0);
        liar.offers.set(0);

        QuorateException failure = catchThrowableOfType(
                QuorateException.class, () -> federation.client().submit(request("large"), AMPLE));

        if (failure.kind() == QuorateException.Kind.REFUSED) {
            assertThat(liar.offers).hasValue(0);
        }
    }
}
