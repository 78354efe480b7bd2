package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.transport.wire.BankServiceGrpc;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BanksLevelTest {
    @ParameterizedTest(name = "level {0} is in force, and the client speaks {1}")
    @CsvSource({"9, 9, false", "10, 9, true", "10, 10, false", "10, 11, false"})
    void aClientThatAsksAboutNoPlanGetsNoSignatureOnceThereCanBeOne(int inForce, int spoken, boolean isRefused) {
        BanksLevel rule = new BanksLevel(level -> level <= inForce);

        assertThat(rule.refuses(BankServiceGrpc.getAcknowledgeSealMethod(), Versions.headersOf(9, spoken)))
                .isEqualTo(isRefused);
        assertThat(rule.refuses(BankServiceGrpc.getListSealsMethod(), Versions.headersOf(9, spoken)))
                .isFalse();
    }
}
