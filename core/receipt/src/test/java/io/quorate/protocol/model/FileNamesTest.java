package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileNamesTest {
    @Test
    void aMarkerStandsForTheFileOrFolderBesideIt() {
        List<String> paths =
                List.of("07/a", "07/a.aria2", "07/ab", "08/a", "b", "b.lftp-pget-status", "c/d/e", "c.aria2");
        assertThat(paths).filteredOn(FileNames.markedUnfinishedBy(paths)).containsExactly("07/a", "b", "c/d/e");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "07/a.csv._COPYING_",
                "a._COPYING_",
                "a.csv.filepart",
                "A.CSV.FILEPART",
                "a.csv.part",
                "a.camt053.part",
                "day=1/a.csv.upload",
                "a.csv.gz.tmp",
                "a.csv.1f3e9b0c.partial",
                "Unconfirmed 1234.crdownload",
                "a.csv.download/a.csv",
                "a.csv_.gstmp",
                "a.csv.part.minio",
                "a.csv.aria2",
                "a.csv.lftp-pget-status",
                "a.csv.ocTransferId1234.part",
                "a.csv.writing",
                "a.csv.inprogress",
                ".distcp.tmp.attempt_1_m_0",
                ".in.a.csv.",
                ".pureftpd-upload.5f.15",
                ".azDownload-1-a.csv",
                ".syncthing.a.csv.tmp",
                ".~tmp~/a.csv",
                ".part-0-0.inprogress.bd053eb0",
                "_temporary/0/part-0"
            })
    void theNamesOfTransferToolsAreKnown(String path) {
        assertThat(FileNames.isOfUnfinishedTransfer(path)).isTrue();
        assertThat(FileNames.isTemporary(path)).isTrue();
        assertThat(FileNames.countsAsDelivered(path)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a.tmp",
                "a.TMP",
                "0001.part",
                "07/tmp/a.csv",
                "07.tmp/a.csv",
                ".a.csv.Ab3xQz",
                "a.csv.6eF1bA2c",
                "event=user.file.download/part-0",
                "event=report.csv.upload/part-0",
                "user.file.part/a",
                "user.file.download",
                "sensor.room.temp"
            })
    void aNameThatAPersonMayHaveChosenIsOnlyTemporary(String path) {
        assertThat(FileNames.isOfUnfinishedTransfer(path)).isFalse();
        assertThat(FileNames.isTemporary(path)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "part-r-00000",
                "part",
                "part/part.tbl",
                "a.part1.csv",
                "a.part.csv",
                "a.csv.part1",
                "a.csv.20270105",
                "a.csv.gz",
                "upload/a.csv",
                "templates/a",
                "counterpart",
                "_day=1/a"
            })
    void ordinaryNamesCount(String path) {
        assertThat(FileNames.countsAsDelivered(path)).isTrue();
    }
}
