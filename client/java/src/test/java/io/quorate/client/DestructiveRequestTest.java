package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.quorate.api.Parameters;
import io.quorate.protocol.evidence.Authority;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"1,false", "4,true"})
    void removalsNameTheirBindingsAndCorrectionsMomentsOnceTheLevelHasRisen(int claims, boolean hasRisen) {
        federation.sites.values().stream().limit(claims).forEach(site -> site.levelInForce = 10);
        federation.commit("job", "x", "y");

        federation.client().submit(request("correction").supersedes("job"));
        federation.client().submit(request("plain"));
        federation.client().removeOutput("job");
        federation.client().remove("night");

        Map.of("removal/night", "dataset/night", Names.OUTPUT_REMOVAL + "job", "job/job")
                .forEach((removal, subject) -> assertThat(requestOf(removal).getBindingDigest())
                        .isEqualTo(
                                hasRisen
                                        ? Requests.digestOfBinding(federation.register.get(subject))
                                        : ByteString.EMPTY));
        assertThat(requestOf("job/correction").getMomentsCount() > 0).isEqualTo(hasRisen);
        assertThat(federation.register.containsKey(Expiries.nameOf(
                        federation.register.get("job/correction").getJob().getRequest())))
                .isEqualTo(hasRisen);
        assertThat(requestOf("job/plain").getMomentsMap()).isEmpty();
    }

    private Request requestOf(String name) {
        return Requests.read(Authority.requestIn(federation.register.get(name)).orElseThrow());
    }

    /** A site goes by this list when it returns after a rebuild with a correction of that job. At level 9 a job would refuse it. */
    @ParameterizedTest
    @CsvSource({"9,", "10,folder"})
    void aJobNamesItsIncidentalParametersAndItsRepeatStillMatches(int level, String list) {
        federation.sites.values().forEach(site -> site.levelInForce = level);
        federation.client().submit(request("some").incidentalParameter("folder", "tmp-1"));

        assertThat(requestOf("job/some").getSubmitJob().getSpecification().getParametersList())
                .filteredOn(each -> each.getName().equals(Repeats.INCIDENTAL))
                .map(each -> each.getValue())
                .isEqualTo(list == null ? List.of() : List.of(list));
        assertThat(federation
                        .client()
                        .submit(request("some").incidentalParameter("folder", "tmp-2"))
                        .repeated())
                .isTrue();
    }

    @Test
    void aJobThatRefusesUnknownParametersTakesThatList() {
        JobRequest request = request("strict").incidentalParameter("folder", "tmp-1");

        assertThatNoException().isThrownBy(() -> new Parameters(request.boundParameters()).allowOnly("folder"));
    }

    /** The liar goes on saying that the client may do anything, and has whatever it is offered bound. */
    private void giveRole(ClientRole role) {
        List.of("b", "c", "d").forEach(site -> federation.site(site).role = role);
    }
}
