package io.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HiddenFilesTest {
    @ParameterizedTest
    @ValueSource(strings = {"a_b.csv", "day=1/part-0", "_day=1/part-0", "orders/_year=2027/_day=/part-0", "_a=1"})
    void aPartitionsFilesAreRead(String path) {
        assertThat(HiddenFiles.isHidden(path)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"_", "_RECEIPT", "a/.b.crc", "_day=1/_SUCCESS", "_temporary/day=1/part-0", ".day=1/part-0"})
    void markersAndWorkingFoldersAreHidden(String path) {
        assertThat(HiddenFiles.isHidden(path)).isTrue();
    }
}
