package io.quorate.coordinator.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.HttpServer;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SyncingDataNodesTest {
    private static final String ON = "<name>dfs.datanode.synconclose</name><value>true</value>";
    private static final String OFF = "<configuration></configuration>";
    private static final String CLOSED = "Log in first";

    private final List<HttpServer> servers = new ArrayList<>();
    private final List<String> pages = new CopyOnWriteArrayList<>();

    @TempDir
    Path folder;

    private Store store;

    @BeforeEach
    void openStore() throws IOException {
        store = Store.open(folder.toString(), Map.of(), StoreKey.of(new byte[32]));
    }

    @AfterEach
    void stop() throws IOException {
        servers.forEach(server -> server.stop(0));
        store.close();
    }

    @Test
    void aDeliveryCountsIfEveryDataNodeSyncs() throws IOException {
        addDataNodes(ON, ON);

        assertThat(refusalBy(site(false))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatDoesNotIsNamedWithTheSettingWhateverItsOperatorSays(boolean isVouchedFor) throws IOException {
        addDataNodes(ON, OFF, ON);

        assertThat(refusalBy(site(isVouchedFor)))
                .startsWith("INVALID_ARGUMENT")
                .contains("dfs.datanode.synconclose", pageOf(servers.get(1)).toString());
    }

    @Test
    void aClosedPageTakesTheOperatorsWord() throws IOException {
        assertThat(refusalBy(site(false))).contains("dfs.datanode.synconclose", "[store.hadoop]");
        addDataNodes(ON, CLOSED);

        assertThat(refusalBy(site(false))).contains("dfs.datanode.synconclose", "[store.hadoop]");
        assertThat(refusalBy(site(true))).isEmpty();
    }

    @Test
    void aPageThatWasBusyIsAskedAgainAndSoIsANewDataNode() throws IOException {
        SyncingDataNodes site = site(false);
        addDataNodes(CLOSED);
        assertThat(refusalBy(site)).startsWith("UNAVAILABLE");
        pages.set(0, ON);
        assertThat(refusalBy(site)).isEmpty();

        addDataNodes(OFF);
        assertThat(refusalBy(site)).contains("does not sync");
    }

    /** The DataNode is restarted with the setting, which syncs nothing that it has. */
    @Test
    void filesThatWereClosedBeforeTheSettingWasTurnedOnCountOnlyOnceTheOperatorHasSyncedThem() throws IOException {
        SyncingDataNodes site = site(false);
        addDataNodes(OFF);
        assertThat(refusalBy(site)).isNotEmpty();
        pages.set(0, ON);

        Path mark = folder.resolve("quorate-register/unsynced");
        assertThat(refusalBy(site)).contains("`sync`", "/quorate-register/unsynced");
        assertThat(refusalBy(site(true))).as("after a restart").contains("`sync`");
        Files.delete(mark);
        assertThat(refusalBy(site)).isEmpty();
    }

    /** The site makes its first call only after the restart. */
    @Test
    @ExpectedToFail(value = "the page is that of a DataNode which always synced", withExceptions = AssertionError.class)
    void alsoIfTheSiteNeverSawItOff() throws IOException {
        addDataNodes(OFF);
        pages.set(0, ON);

        assertThat(refusalBy(site(false))).isNotEmpty();
    }

    private SyncingDataNodes site(boolean isVouchedFor) {
        return new SyncingDataNodes(
                () -> servers.stream().map(SyncingDataNodesTest::pageOf).toList(), store.unsyncedMark(), isVouchedFor);
    }

    private static String refusalBy(SyncingDataNodes site) {
        return site.confirm()
                .handle((confirmed, failure) ->
                        failure == null ? "" : Statuses.of(failure).getMessage())
                .join();
    }

    private void addDataNodes(String... settings) throws IOException {
        for (String each : settings) {
            int index = pages.size();
            pages.add(each);
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 0), 0);
            server.createContext("/conf", exchange -> {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(pages.get(index).getBytes(UTF_8));
                exchange.close();
            });
            server.start();
            servers.add(server);
        }
    }

    private static URI pageOf(HttpServer server) {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }
}
