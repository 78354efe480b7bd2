package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataNodeSyncTest {
    @ParameterizedTest
    @CsvSource({
        "<property><name>dfs.datanode.synconclose</name><value>true</value></property></configuration>, ON",
        "<property><name>dfs.datanode.synconclose</name><value>false</value></property></configuration>, OFF",
        "<property><name>dfs.permissions.enabled</name><value>true</value></property></configuration>, OFF",
        "<html>Log in</html>, UNKNOWN"
    })
    void onlyAWholePageOfSettingsShowsThatItIsOff(String page, DataNodeSync expected) {
        assertThat(DataNodeSync.in(page)).isEqualTo(expected);
    }
}
