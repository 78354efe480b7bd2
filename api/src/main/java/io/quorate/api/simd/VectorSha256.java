package io.quorate.api.simd;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Section 6.2.2 of FIPS 180-4, with its names, and a vector for each of its words. As in {@link VectorLoops}, no vector is
 * passed to a method.
 */
final class VectorSha256 implements Sha256Lanes {
    private static final VectorSpecies<Integer> WORD = IntVector.SPECIES_512;
    private static final int ROUNDS = 64;
    private static final int STATE = ROUNDS * LANES;
    private static final int RESULT = STATE + 8 * LANES;
    private static final int[] K = fractionsOfRoots(StrictMath::cbrt, ROUNDS);
    private static final int[] FIRST_STATE = fractionsOfRoots(StrictMath::sqrt, 8);

    private static int[] fractionsOfRoots(DoubleUnaryOperator root, int primes) {
        return IntStream.iterate(2, number -> number + 1)
                .filter(number -> IntStream.range(2, number).allMatch(divisor -> number % divisor != 0))
                .limit(primes)
                .map(prime -> (int) (long) (root.applyAsDouble(prime) * 0x1p32))
                .toArray();
    }

    @Override
    public void digest(byte[] messages, int messageBytes, int[] words, byte[] digests) {
        for (int index = 0; index < 8 * LANES; index++) {
            words[STATE + index] = FIRST_STATE[index / LANES];
        }
        for (int block = 0; block < messageBytes; block += BLOCK_BYTES) {
            load(messages, block, messageBytes, words);
            for (int distance = 1; distance < LANES; distance *= 2) {
                transposeStep(words, distance);
            }
            runRounds(words);
            addResult(words);
        }
        pad(words, (long) Byte.SIZE * messageBytes);
        runRounds(words);
        addResult(words);
        for (int index = 0; index < LANES * DIGEST_BYTES; index++) {
            int word = words[STATE + index % DIGEST_BYTES / Integer.BYTES * LANES + index / DIGEST_BYTES];
            digests[index] = (byte) (word >>> (24 - Byte.SIZE * (index % Integer.BYTES)));
        }
    }

    private static void pad(int[] words, long messageBits) {
        Arrays.fill(words, 0, LANES, 1 << 31);
        Arrays.fill(words, LANES, 14 * LANES, 0);
        Arrays.fill(words, 14 * LANES, 15 * LANES, (int) (messageBits >>> 32));
        Arrays.fill(words, 15 * LANES, 16 * LANES, (int) messageBits);
    }

    /** One block of each message, as big-endian words. */
    private static void load(byte[] messages, int block, int messageBytes, int[] words) {
        ByteVector reversed =
                ByteVector.zero(ByteVector.SPECIES_512).addIndex(1).lanewise(XOR, (byte) 3);
        for (int lane = 0; lane < LANES; lane++) {
            reversed.selectFrom(ByteVector.fromArray(ByteVector.SPECIES_512, messages, lane * messageBytes + block))
                    .reinterpretAsInts()
                    .intoArray(words, LANES * lane);
        }
    }

    /** Exchanges one bit of each word's row with that of its lane. After all four, each message has a lane. */
    private static void transposeStep(int[] words, int distance) {
        IntVector lanes = IntVector.zero(WORD).addIndex(1);
        IntVector partners = lanes.lanewise(XOR, distance);
        VectorMask<Integer> upper = lanes.and(distance).eq(distance);
        for (int pair = 0; pair < LANES / 2; pair++) {
            int at = LANES * (pair + (pair & -distance));
            IntVector first = IntVector.fromArray(WORD, words, at);
            IntVector second = IntVector.fromArray(WORD, words, at + LANES * distance);
            first.blend(partners.selectFrom(second), upper).intoArray(words, at);
            partners.selectFrom(first).blend(second, upper).intoArray(words, at + LANES * distance);
        }
    }

    private static void runRounds(int[] words) {
        IntVector a = IntVector.fromArray(WORD, words, STATE);
        IntVector b = IntVector.fromArray(WORD, words, STATE + LANES);
        IntVector c = IntVector.fromArray(WORD, words, STATE + 2 * LANES);
        IntVector d = IntVector.fromArray(WORD, words, STATE + 3 * LANES);
        IntVector e = IntVector.fromArray(WORD, words, STATE + 4 * LANES);
        IntVector f = IntVector.fromArray(WORD, words, STATE + 5 * LANES);
        IntVector g = IntVector.fromArray(WORD, words, STATE + 6 * LANES);
        IntVector h = IntVector.fromArray(WORD, words, STATE + 7 * LANES);
        for (int t = 0; t < ROUNDS; t++) {
            // The schedule is extended here, while the processor would otherwise wait for the last round.
            if (t + 16 < ROUNDS) {
                IntVector x = IntVector.fromArray(WORD, words, LANES * (t + 1));
                IntVector y = IntVector.fromArray(WORD, words, LANES * (t + 14));
                IntVector sigma0 =
                        x.lanewise(ROR, 7).lanewise(XOR, x.lanewise(ROR, 18)).lanewise(XOR, x.lanewise(LSHR, 3));
                IntVector sigma1 =
                        y.lanewise(ROR, 17).lanewise(XOR, y.lanewise(ROR, 19)).lanewise(XOR, y.lanewise(LSHR, 10));
                sigma0.add(IntVector.fromArray(WORD, words, LANES * t))
                        .add(IntVector.fromArray(WORD, words, LANES * (t + 9)))
                        .add(sigma1)
                        .intoArray(words, LANES * (t + 16));
            }
            IntVector sum0 =
                    a.lanewise(ROR, 2).lanewise(XOR, a.lanewise(ROR, 13)).lanewise(XOR, a.lanewise(ROR, 22));
            IntVector sum1 =
                    e.lanewise(ROR, 6).lanewise(XOR, e.lanewise(ROR, 11)).lanewise(XOR, e.lanewise(ROR, 25));
            IntVector choice = f.lanewise(XOR, g).and(e).lanewise(XOR, g);
            IntVector t1 = IntVector.fromArray(WORD, words, LANES * t)
                    .add(K[t])
                    .add(h)
                    .add(choice)
                    .add(sum1);
            IntVector t2 = sum0.add(b.or(c).and(a).or(b.and(c)));
            h = g;
            g = f;
            f = e;
            e = d.add(t1);
            d = c;
            c = b;
            b = a;
            a = t1.add(t2);
        }
        a.intoArray(words, RESULT);
        b.intoArray(words, RESULT + LANES);
        c.intoArray(words, RESULT + 2 * LANES);
        d.intoArray(words, RESULT + 3 * LANES);
        e.intoArray(words, RESULT + 4 * LANES);
        f.intoArray(words, RESULT + 5 * LANES);
        g.intoArray(words, RESULT + 6 * LANES);
        h.intoArray(words, RESULT + 7 * LANES);
    }

    private static void addResult(int[] words) {
        for (int at = 0; at < 8 * LANES; at += LANES) {
            IntVector.fromArray(WORD, words, STATE + at)
                    .add(IntVector.fromArray(WORD, words, RESULT + at))
                    .intoArray(words, STATE + at);
        }
    }
}
