package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.ClientRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whoever hands in a public half, or puts the federation's file together, must gain nothing by it. */
class HostileAssemblerTest {
    private static final HostAndPort ADDRESS = HostAndPort.fromString("[2001:db8::1]:7400");
    private static final ByteString DECIDED = Identity.randomKey();

    @TempDir
    Path folder;

    private int made;
    private Member teller;
    private FederationFile first;

    @BeforeEach
    void found() {
        teller = member("teller");
        first = FederationFile.create(
                1, Stream.of("a", "b", "c", "d").map(this::site).toList(), List.of(teller));
    }

    @Test
    void anAddressCannotSmuggleAClientIntoTheFile() throws IOException {
        Path half = new PublicHalf(member("north"), Optional.of(ADDRESS)).writeInto(folder);
        assertThat(PublicHalf.read(half).address()).contains(ADDRESS);
        String smuggled = "'''n\"\n[clients.friend]\n" + member("friend").toToml() + "role = \"operate\"\n#:7400'''";
        Files.writeString(half, Files.readString(half).replace("\"" + ADDRESS + "\"", smuggled));

        assertThatThrownBy(() -> PublicHalf.read(half)).hasMessageContaining("address is wrong");
    }

    @Test
    void whatTheCommandsMakeIsAcceptedAndMayBeTakenBack() {
        FederationFile next = first.withNewKeys(site("a"), Set.of(DECIDED))
                .withClient(teller, ClientRole.REVOKED)
                .withClient(member("auditor"), ClientRole.READ);

        assertThat(objection(next, first)).isEmpty();
        assertThat(objection(next, next)).isEmpty();
        assertThat(objection(first, next)).isEmpty();
    }

    @Test
    void aKeyThatASiteNeverHadCannotBeRetired() {
        SiteEntry genuine = site("a");
        FederationFile forged = first.withNewKeys(site("a"), Set.of()).withNewKeys(genuine, Set.of(DECIDED));

        assertThat(objection(forged, first)).contains("it lists a retired key that site a never had");
    }

    @Test
    void aSiteThatWasAwayTakesKeysThatItMissedFromAtMostFSitesWithNewKeys() {
        List<SiteEntry> sites = new ArrayList<>();
        for (String name : List.of("a", "b", "c", "d")) {
            sites.add(ownAddress(name));
        }
        FederationFile four = FederationFile.create(1, sites, List.of());
        FederationFile once = four.withNewKeys(ownAddress("a"), Set.of());
        FederationFile twice = once.withNewKeys(ownAddress("a"), Set.of(DECIDED));
        FederationFile atTwoSites = twice.withNewKeys(ownAddress("b"), Set.of()).withNewKeys(ownAddress("b"), Set.of());

        assertThat(Succession.objectionAfterAbsence(twice.federation(), four.federation()))
                .isEmpty();
        assertThat(Succession.objectionAfterAbsence(atTwoSites.federation(), four.federation()))
                .isPresent();
    }

    private SiteEntry ownAddress(String name) {
        return new SiteEntry(member(name), HostAndPort.fromParts(name + ".example.net", 7400));
    }

    @Test
    void retiredKeysGainNoDecisionsLater() throws IOException {
        FederationFile replaced = first.withNewKeys(site("a"), Set.of(DECIDED));
        FederationFile forged = edited(replaced, Base64Text.of(DECIDED), Base64Text.of(Identity.randomKey()));

        assertThat(objection(forged, replaced).orElseThrow()).contains("sign more decisions");
    }

    @Test
    void faultsAndAClientsKeysStayAsTheyWere() throws IOException {
        assertThat(objection(edited(first, "faults = 1", "faults = 0"), first)).contains("it changes f or the sites");
        assertThat(objection(edited(first, teller.toToml(), member("teller").toToml()), first))
                .contains("it gives client teller other keys");
    }

    private static Optional<String> objection(FederationFile next, FederationFile former) {
        return Succession.objectionTo(next.federation(), former.federation());
    }

    private FederationFile edited(FederationFile file, String from, String to) throws IOException {
        Path path = folder.resolve(FederationFile.NAME);
        file.write(path);
        return FederationFile.read(
                Files.writeString(path, Files.readString(path).replace(from, to)));
    }

    private SiteEntry site(String name) {
        return new SiteEntry(member(name), ADDRESS);
    }

    private Member member(String name) {
        return Identity.create(folder.resolve("keys-" + made++), name).member();
    }
}
