package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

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
