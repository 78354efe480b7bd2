package io.quorate.lab.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostListTest {

    @Test
    void aSitesFirstHostIsItsHeadAndWorksOnlyIfItHasCores() {
        HostList list = HostList.parse(
                List.of("# site host", "a one 0 /d /s /l", "b two 2 $D /s /l # both", "", "a three 4 /d /s /l"));

        assertThat(list.sites()).containsExactly("a", "b");
        assertThat(list.head("a").name()).isEqualTo("one");
        assertThat(list.workers("a")).extracting(ListedHost::name).containsExactly("three");
        assertThat(list.workers("b")).containsExactly(list.head("b"));
    }

    @Test
    void aListThatCannotRunIsRefusedWithItsReason() {
        assertThatThrownBy(() -> HostList.parse(List.of("a one 1 /d /s"))).hasMessageContaining("line 1");
        assertThatThrownBy(() -> HostList.parse(List.of("a one 0 /d /s /l")))
                .hasMessageContaining("no host with cores");
        assertThatThrownBy(() -> HostList.parse(List.of("a one 1 /d /s /l", "b one 1 /d /s /l")))
                .hasMessageContaining("second time");
    }

    @Test
    void anEmptyHeadGetsNoFirstJournalWhileAnotherSiteRuns(@TempDir Path folder) throws IOException {
        String folders = (" " + folder).repeat(3);
        HostList list = HostList.parse(List.of("a 127.0.0.2 1" + folders, "b 127.0.0.1 1" + folders));
        try (ServerSocket other = new ServerSocket(0, 1, InetAddresses.forString("127.0.0.1"))) {
            BundlePlan plan = new BundlePlan(list, 0, other.getLocalPort(), 2, false, Map.of());
            HostSetup setup = new HostSetup(new Bundle(folder), plan, list.head("a"));

            assertThatThrownBy(new HostRunner(setup)::found).hasMessageContaining("is running");
            assertThat(setup.state()).doesNotExist();
        }
    }
}
