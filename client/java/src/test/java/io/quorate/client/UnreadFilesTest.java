package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.HiddenFiles;
import io.quorate.protocol.model.FileNames;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnreadFilesTest {
    private static void settle(String path, long lengthBytes) {
        UnreadFiles.refuseIfPayments(JobCode.SETTLEMENT, Map.of("bank-01.csv", 9L, path, lengthBytes));
    }

    @Test
    void aSettlementThatWouldPassOverABanksFileIsRefused() {
        for (String path : List.of("_x", ".x", "bank-07/_late.csv", "bank-07/.late.csv", "_bank-07/day.csv")) {
            assertThatThrownBy(() -> settle(path, 9))
                    .isInstanceOf(QuorateException.class)
                    .hasMessageContaining(path);
        }
    }

    @Test
    void noNameExcusesAFileThatHasRoomForAPayment() {
        for (String path : List.of(
                "07/.resent/late.csv",
                "07/.late.270105",
                ".a.csv.part",
                "_a.tmp",
                "_temporary/0/a",
                "_logs/a",
                "_RECEIPT",
                "a/_SUCCESS",
                ".DS_Store",
                ".nfs0001",
                ".late.crc",
                ".bank-01.csv.crc")) {
            assertThatThrownBy(() -> settle(path, 35))
                    .as(path)
                    .isInstanceOf(QuorateException.class)
                    .hasMessageContaining(path);
        }
    }

    @Test
    void emptyFilesAndTheShortFilesOfToolsAreNoObstacle() {
        for (String path : List.of(
                "_RECEIPT", "a/_SUCCESS", ".a.csv.crc", ".a.csv.Xy12Zq", "_a.tmp", ".drafts/a.csv", "_temporary/0/a")) {
            assertThatCode(() -> settle(path, 9)).as(path).doesNotThrowAnyException();
        }
        assertThatCode(() -> settle("_done", 0)).doesNotThrowAnyException();
        Map<String, Long> download =
                Map.of("a/part-r-00000", 5_121L, "a/.part-r-00000.crc", 52L, "a/_RECEIPT", 900L, "a/_SUCCESS", 0L);
        assertThatCode(() -> UnreadFiles.refuseIfPayments(JobCode.SETTLEMENT, download))
                .doesNotThrowAnyException();
    }

    @Test
    void sitesAndJobsAgreeOnWhatIsHidden() {
        List<String> names = List.of("a", "_", ".", "_a", ".a", "a_", "a.b", "_a=1", ".a=1", "a=_");
        for (String folder : names) {
            for (String name : names) {
                String path = folder + "/" + name;
                assertThat(FileNames.isHidden(path)).as(path).isEqualTo(HiddenFiles.isHidden(path));
            }
        }
    }

    @Test
    void anotherJobMayHaveFilesBesideItsInput() {
        assertThatCode(() -> UnreadFiles.refuseIfPayments("Join", Map.of("_rates", 9L)))
                .doesNotThrowAnyException();
    }
}
