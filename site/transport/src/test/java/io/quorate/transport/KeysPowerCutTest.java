package io.quorate.transport;

import static io.quorate.powercut.PowerCuts.acknowledge;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.model.ClientRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeysPowerCutTest {
    private static final String KEYS = "new/keys";
    private static final String FEDERATION = "other/home/federation.toml";

    @Test
    void newKeysAndARevocationSurviveAPowerCutAtAnyMoment(@TempDir Path scratch) throws Exception {
        PowerCuts.check(scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, this::examine, Operator.class);
    }

    private void examine(Path disk, List<String> acknowledged) {
        if (acknowledged.contains("keys")) {
            assertThat(Identity.load(disk.resolve(KEYS)).name()).isEqualTo("a");
        }
        if (acknowledged.contains("public half")) {
            assertThat(disk.resolve(KEYS + "/a.pub")).isNotEmptyFile();
        }
        if (acknowledged.contains("federation")) {
            ClientRole role =
                    FederationFile.read(disk.resolve(FEDERATION)).federation().roleOf("teller");
            assertThat(role == ClientRole.REVOKED || !acknowledged.contains("revocation"))
                    .isTrue();
        }
    }

    static final class Operator {
        public static void main(String[] arguments) {
            Path disk = Path.of(arguments[0]);
            Member site = Identity.create(disk.resolve(KEYS), "a").member();
            acknowledge("keys");
            new PublicHalf(site, Optional.empty()).writeInto(disk.resolve(KEYS));
            acknowledge("public half");
            Member teller =
                    Identity.create(disk.resolveSibling("teller"), "teller").member();
            FederationFile federation = FederationFile.create(
                    0, List.of(new SiteEntry(site, HostAndPort.fromParts("a", 7400))), List.of(teller));
            federation.write(disk.resolve(FEDERATION));
            acknowledge("federation");
            federation.withClient(teller, ClientRole.REVOKED).write(disk.resolve(FEDERATION));
            acknowledge("revocation");
        }
    }
}
