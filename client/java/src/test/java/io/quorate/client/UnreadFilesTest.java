package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void markersEmptyFilesAndUnfinishedDeliveriesAreNoObstacle() {
        for (String path : List.of(
                "_RECEIPT", "a/_SUCCESS", ".a.csv.crc", ".a.csv.Xy12Zq", "_a.tmp", ".drafts/a.csv", "_temporary/0/a")) {
            assertThatCode(() -> settle(path, 9)).as(path).doesNotThrowAnyException();
        }
        assertThatCode(() -> settle("_done", 0)).doesNotThrowAnyException();
    }

    @Test
    void anotherJobMayHaveFilesBesideItsInput() {
        assertThatCode(() -> UnreadFiles.refuseIfPayments("Join", Map.of("_rates", 9L)))
                .doesNotThrowAnyException();
    }
}
