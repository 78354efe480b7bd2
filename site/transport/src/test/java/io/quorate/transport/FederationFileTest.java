package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Signed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FederationFileTest {
    private static final HostAndPort ADDRESS = HostAndPort.fromString("north.example:7400");

    @TempDir
    Path folder;

    private Path path;
    private Identity site;
    private FederationFile written;

    @BeforeEach
    void writeFederation() {
        site = Identity.create(folder.resolve("site"), "north.1");
        Identity client = Identity.create(folder.resolve("client"), "teller");
        written = FederationFile.create(0, List.of(new SiteEntry(site.member(), ADDRESS)), List.of(client.member()));
        path = folder.resolve(FederationFile.NAME);
        written.write(path);
    }

    @Test
    void whatIsReadBackChecksTheSignaturesOfASavedIdentity() {
        FederationFile read = FederationFile.read(path);
        Part part = Part.newBuilder().setLengthBytes(7).build();
        Signed signed =
                Identity.load(folder.resolve("site")).signer(written.verifier()).sign(part);

        assertThat(read.verifier().openFromSite(signed, Part.getDefaultInstance()))
                .contains(part);
        assertThat(read.sites()).isEqualTo(written.sites());
        assertThat(read.clients()).isEqualTo(written.clients());
    }

    @Test
    void aConfinedClientsFoldersAreReadBackAndGoWithItsRole() {
        Member bank = Identity.create(folder.resolve("bank"), "bank").member();
        written.withClient(bank, ClientRole.CONFINED, List.of("rejected/\"é\".csv", "bank=A"))
                .write(path);
        FederationFile read = FederationFile.read(path);

        assertThat(read.foldersOf("bank")).containsExactly("bank=A", "rejected/\"é\".csv");
        assertThat(read.withClient(bank, ClientRole.REVOKED).foldersOf("bank")).isEmpty();
        for (List<String> folders : List.of(List.<String>of(), List.of(""), List.of("bank=A/.."))) {
            assertThatThrownBy(() -> read.withClient(bank, ClientRole.CONFINED, folders))
                    .hasMessageContaining("folder");
        }
        assertThatThrownBy(() -> read.withClient(bank, ClientRole.READ, List.of("bank=A")))
                .hasMessageContaining("'confined'");
    }

    @Test
    void aRunningSiteFollowsNewClientsButNeitherForgetsOneNorTakesARevocationBack() {
        Member bank = Identity.create(folder.resolve("bank"), "bank").member();
        FederationFile admitted = written.withClient(bank, ClientRole.READ);
        FederationFile revoked = admitted.withClient(bank, ClientRole.REVOKED);
        SiteEntry newKeys = new SiteEntry(
                Identity.create(folder.resolve("new"), site.name()).member(), ADDRESS);

        assertThat(Succession.changesOnlyClients(admitted, written)).isTrue();
        assertThat(Succession.changesOnlyClients(revoked, admitted)).isTrue();
        assertThat(Succession.changesOnlyClients(written, admitted)).isFalse();
        assertThat(Succession.changesOnlyClients(admitted, revoked)).isFalse();
        assertThat(Succession.changesOnlyClients(written.withNewKeys(newKeys, Set.of()), written))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            version = 1     | version = 2             | version is 2, and release
            "operate"       | "admin"                 | clients.teller.role is wrong
            faults = 0      | faults = 1              | at least 4 sites
            faults = 0      | faults = "none"         | faults must be a whole number
            faults = 0      | ''                      | faults is missing
            address =       | port = 1\\naddress =    | sites.north.1.port is not a setting
            :7400           | ''                      | sites.north.1.address is wrong: write host:port
            signing_key = " | signing_key = "AAAA     | sites.north.1.signing_key is wrong
            certificate = " | certificate = "AAAA     | sites.north.1.certificate is wrong
            faults = 0      | faults = = 0            | line 4
            """)
    void aMistakeIsRefusedByName(String good, String bad, String message) throws IOException {
        Files.writeString(path, Files.readString(path).replace(good, bad.replace("\\n", "\n")));

        assertThatThrownBy(() -> FederationFile.read(path))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(path.toString())
                .hasMessageContaining(message);
    }

    @Test
    void theFingerprintCoversWhatTheFileSaysAndNotHowItIsWritten() throws IOException {
        String text = Files.readString(path);
        Files.writeString(path, "# ours\n" + text.replace(" = ", "="));
        assertThat(FederationFile.read(path).fingerprint()).isEqualTo(written.fingerprint());

        for (String changed : List.of(text.replace("operate", "read"), text.replace(":7400", ":7401"))) {
            Files.writeString(path, changed);
            assertThat(FederationFile.read(path).fingerprint()).isNotEqualTo(written.fingerprint());
        }
    }

    @Test
    void aNewFederationBeginsAtTheNewestLevelAndAFileThatNamesNoneAtTheFirst() throws IOException {
        assertThat(FederationFile.read(path).foundingLevel()).isEqualTo(Levels.CURRENT.newest());

        written.foundedAt(Levels.FIRST).write(path);
        assertThat(Files.readString(path)).doesNotContain("level");
        assertThat(FederationFile.read(path).foundingLevel()).isEqualTo(Levels.FIRST);
        assertThat(Succession.changesOnlyClients(written, FederationFile.read(path)))
                .isFalse();
    }

    @Test
    void aRetiredKeyIsKeptWithItsHistoryAndNeverComesBack() {
        SiteEntry renewed = new SiteEntry(
                Identity.create(folder.resolve("new"), site.name()).member(), ADDRESS);
        ByteString decided = Identity.randomKey();
        written.withNewKeys(renewed, Set.of(decided)).write(path);
        FederationFile read = FederationFile.read(path);

        assertThat(read.federation().retired().bySite().get(site.name()))
                .containsExactly(site.member().signingKey());
        assertThat(read.federation().retired().decided()).containsExactly(decided);
        assertThat(read.fingerprint())
                .isNotEqualTo(written.withNewKeys(renewed, Set.of()).fingerprint());
        assertThatThrownBy(() -> read.withNewKeys(new SiteEntry(site.member(), ADDRESS), Set.of()))
                .hasMessageContaining("was retired");
    }

    @Test
    void aClientsNameKeepsItsKeysAndItsRevocation() {
        Member teller = written.clients().get(0);
        Member namesake = Identity.create(folder.resolve("namesake"), "teller").member();

        assertThatThrownBy(() -> written.withClient(namesake, ClientRole.READ)).hasMessageContaining("other keys");
        assertThatThrownBy(() -> written.withClient(teller, ClientRole.REVOKED).withClient(teller, ClientRole.READ))
                .hasMessageContaining("is revoked");
    }

    @Test
    void privateKeysAreNotTakenForAPublicHalf() {
        assertThatThrownBy(() -> PublicHalf.read(folder.resolve("site").resolve(Identity.FILE)))
                .hasMessageContaining("must stay with their owner");
    }

    @Test
    void onePartyCannotBeListedAsTwoSites() {
        Member twin =
                new Member("south", site.member().signingKey(), site.member().certificate());
        List<SiteEntry> sites = List.of(new SiteEntry(site.member(), ADDRESS), new SiteEntry(twin, ADDRESS));

        assertThatThrownBy(() -> FederationFile.create(0, sites, List.of())).hasMessageContaining("same signing key");
    }

    @Test
    void anUnlistedIdentityIsToldSo() {
        written.requireListed(site);
        Identity stranger = Identity.create(folder.resolve("stranger"), "teller");

        assertThatThrownBy(() -> written.requireListed(stranger)).hasMessageStartingWith("not authorised");
    }

    @Test
    void privateKeysAreForTheirOwnerAndAreNeverReplaced() throws IOException {
        assertThat(Files.getPosixFilePermissions(folder.resolve("site/identity.toml")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> Identity.create(folder.resolve("site"), "north.1"))
                .hasMessageContaining("already holds an identity");
        assertThat(Identity.load(folder.resolve("site")).member()).isEqualTo(site.member());
    }
}
