package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CPaceTest {
    private static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
    private static final BigInteger A = BigInteger.valueOf(486_662);

    private final KeyExchange exchange = new CPace();

    @Test
    void twoPartiesGetOneKeyOnlyFromOnePassword() {
        ByteString shareOfA = exchange.share(hash(1), hash(100));

        assertThat(exchange.key(hash(2), shareOfA))
                .isEqualTo(exchange.key(hash(1), exchange.share(hash(2), hash(100))))
                .isNotEqualTo(exchange.key(hash(1), exchange.share(hash(2), hash(101))));
    }

    @Test
    void theGeneratorIsElligatorsPointAndNeverOnTheTwist() {
        for (int index = 0; index < 2_000; index++) {
            BigInteger r = numberOf(hash(index)).clearBit(255);
            BigInteger first = A.negate()
                    .multiply(r.pow(2).shiftLeft(1).add(BigInteger.ONE).modInverse(P))
                    .mod(P);
            BigInteger expected =
                    isOnTheCurve(first) ? first : first.add(A).negate().mod(P);

            assertThat(numberOf(CPace.mapToCurve(hash(index))))
                    .isEqualTo(expected)
                    .matches(CPaceTest::isOnTheCurve);
        }
    }

    /** u and Q.x of RFC 9380, appendix J.4.2, big-endian as they are printed there. */
    @ParameterizedTest
    @CsvSource({
        "608d892b641f0328523802a6603427c26e55e6f27e71a91a478148d45b5093cd, 51125222da5e763d97f3c10fcc92ea6860b9ccbbd2eb1285728f566721c1e65b",
        "46f5b22494bfeaa7f232cc8d054be68561af50230234d7d1d63d1d9abeca8da5, 7d56d1e08cb0ccb92baf069c18c49bb5a0dcd927eff8dcf75ca921ef7f3e6eeb",
        "235fe40c443766ce7e18111c33862d66c3b33267efa50d50f9e8e5d252a40aaa, 3fbe66b9c9883d79e8407150e7c2a1c8680bee496c62fabe4619a72b3cabe90f",
        "001e92a544463bda9bd04ddbe3d6eed248f82de32f522669efc5ddce95f46f5b, 227e0bb89de700385d19ec40e857db6e6a3e634b1c32962f370d26f84ff19683",
        "1a68a1af9f663592291af987203393f707305c7bac9c8d63d6a729bdc553dc19, 3bcd651ee54d5f7b6013898aab251ee8ecc0688166fce6e9548d38472f6bd196"
    })
    void theMapGivesThePublishedPoints(String element, String point) {
        byte[] bytes = HexFormat.of().parseHex(element);
        Bytes.reverse(bytes);

        assertThat(numberOf(CPace.mapToCurve(ByteString.copyFrom(bytes)))).isEqualTo(new BigInteger(point, 16));
    }

    private static boolean isOnTheCurve(BigInteger u) {
        return u.pow(3)
                .add(A.multiply(u.pow(2)))
                .add(u)
                .modPow(P.shiftRight(1), P)
                .equals(BigInteger.ONE);
    }

    private static BigInteger numberOf(ByteString littleEndian) {
        byte[] bytes = littleEndian.toByteArray();
        Bytes.reverse(bytes);
        return new BigInteger(1, bytes);
    }

    private static ByteString hash(int number) {
        return new Hasher("test").add(number).finish();
    }
}
