package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Proposal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class DestructiveRequestTest extends WithFakeSites {

    @Test
    void aRemovalThatIsRefusedReachesNoSiteThoughALiarInvitesIt() {
        giveRole(ClientRole.SUBMIT);
        assertFails(
                REFUSED, "takes the role 'operate'", () -> federation.client().remove("night"));
        assertThat(federation.register).doesNotContainKey("removal/night");
    }

    @Test
    void aCancellationThatIsRefusedReachesNoSite() {
        giveRole(ClientRole.READ);
        assertFails(
                REFUSED, "takes the role 'submit'", () -> federation.client().cancel("job"));
        assertThat(federation.register).doesNotContainKey("outcome/job");

        giveRole(ClientRole.SUBMIT);
        assertThat(federation.client().cancel("job").state()).isEqualTo(JobState.CANCELLED);
    }

    @Test
    void noOutputIsRemovedIfOneOfSeveralIdsIsRefused() {
        federation.commit("job", "x", "y");
        assertFails(REFUSED, "there is no job typo", () -> federation.client().removeOutput("job", "typo"));
        assertThat(federation.register).doesNotContainKey(Names.OUTPUT_REMOVAL + "job");
    }

    @Test
    void aLiarCannotDenyTheRole() {
        liar.role = ClientRole.READ;
        federation.client().remove("night");
        assertThat(federation.register).containsKey("removal/night");
    }

    @Test
    void aRequestThatHasLeftIsNeverCalledRefused() {
        federation.sites.values().forEach(site -> site.offerFailure = Optional.of(Status.PERMISSION_DENIED));
        assertFails(
                NO_ANSWER, "may still take effect", () -> federation.client().remove("night"));
    }

    @Test
    void aRemovalThatCameTooLateIsSignedAgainWithNewMomentsAndItsRepeatBindsNothing() {
        federation.sites.values().forEach(site -> site.firstTimelyMoment = 2);
        federation.sites.values().forEach(site -> site.moments.set(0));
        federation.client().remove("night");
        Map<String, Proposal> bound = Map.copyOf(federation.register);

        assertThat(bound.values()).anyMatch(Proposal::hasLate);
        assertThat(Requests.momentsOf(bound.get("removal/night").getRemoval()).values())
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(moment -> moment.getMillis() >= 2);

        federation.client().remove("night");
        assertThat(federation.register).isEqualTo(bound);
    }

    @Test
    void aSiteThatAlwaysAnswersAfterTheGraceHasItsMomentInTheNextTry() {
        federation.site("c").isSlowAndNeeded = true;

        federation.client().remove("night");

        assertThat(federation.register).containsKey("removal/night");
        assertThat(federation.register.values()).filteredOn(Proposal::hasLate).hasSizeBetween(1, 3);
    }

    /** The liar goes on saying that the client may do anything, and has whatever it is offered bound. */
    private void giveRole(ClientRole role) {
        List.of("b", "c", "d").forEach(site -> federation.site(site).role = role);
    }
}
