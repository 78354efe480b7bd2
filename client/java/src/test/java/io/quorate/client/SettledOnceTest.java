package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.RemoveNight;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SettledOnceTest {
    private static final String BANK = "AAAADEFF";

    @Test
    void twoSetsOfSitesThatShareNoCorrectOneCannotBothVouchForACorrection() {
        BankSeal correction = seal(BANK, "late");
        for (int sites : List.of(5, 6)) {
            assertThatThrownBy(() -> SettledOnce.requireQuorum(federationOf(sites), correction, 3))
                    .hasMessageContaining("it takes 4");
            SettledOnce.requireQuorum(federationOf(sites), correction, 4);
        }
        SettledOnce.requireQuorum(federationOf(4), correction, 2);
    }

    @Test
    void aRemovalHasAllThatMayHaveBeenSettledOutsideACloseOrIsRefused() {
        BankSeal closed = seal(BANK, "closed");
        BankSeal correction = seal(BANK, "late");
        List<BankSeal> files = List.of(closed, correction, seal("BBBBGB2L", "never-closed"));
        Signed close = Signed.newBuilder()
                .setPayload(Close.requestFor(
                                "night",
                                BANK,
                                List.of(closed.digest()),
                                List.of(),
                                Set.of(closed.payments().orElseThrow()))
                        .toByteString())
                .build();
        Map<String, Close> closes = Map.of(BANK, Close.read(close).orElseThrow());
        assertThat(SettledOnce.removalOf("night", files, closes, 1).getSettledList())
                .containsExactly(RemoveNight.Payments.newBuilder()
                        .setBank(BANK)
                        .addPayments(correction.payments().orElseThrow())
                        .build());
        assertThatThrownBy(() -> SettledOnce.removalOf("night", files, closes, 0))
                .hasMessageContaining("cannot be removed");
    }

    private static Federation federationOf(int sites) {
        ImmutableSortedMap.Builder<String, ByteString> keys = ImmutableSortedMap.naturalOrder();
        for (int site = 0; site < sites; site++) {
            keys.put("s" + site, ByteString.copyFromUtf8("key " + site));
        }
        return new Federation(ByteString.EMPTY, 1, keys.buildOrThrow(), ImmutableSortedMap.of());
    }

    private static BankSeal seal(String bank, String name) {
        ByteString digest = Digests.sha256(ByteString.copyFromUtf8(name));
        FileSeal.Builder content = FileSeal.newBuilder()
                .setBank(bank)
                .setNight("night")
                .setName(name)
                .setSerial(1)
                .setLengthBytes(1)
                .setDigest(digest)
                .setPartBytes(BankSeal.FRAME_BYTES)
                .setPartDigests(digest)
                .setLines(1);
        content.addTotalsBuilder().setCurrency("EUR").setLines(1).setAmount("1");
        return BankSeal.read(Signed.newBuilder()
                        .setPayload(content.build().toByteString())
                        .build())
                .orElseThrow();
    }
}
