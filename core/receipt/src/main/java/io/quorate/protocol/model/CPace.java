package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.bouncycastle.math.ec.rfc7748.X25519Field;

/**
 * The construction of CPace (Haase and Labrique, 2019) on BouncyCastle's X25519: Diffie-Hellman from a generator that is a
 * hash of the password. Each of the two steps takes about 0.1 ms.
 */
public final class CPace implements KeyExchange {
    /** The curve is v^2 = u^3 + A u^2 + u. */
    private static final int A = 486_662;

    @Override
    public ByteString share(ByteString secret, ByteString password) {
        ByteString hash = new Hasher("quorate generator").add(password).finish();
        return multiply(secret, mapToCurve(hash));
    }

    @Override
    public ByteString key(ByteString secret, ByteString peersShare) {
        return multiply(secret, peersShare);
    }

    /** A point of small order gives zero whatever the scalar is, and anyone could confirm that key. */
    private static ByteString multiply(ByteString secret, ByteString point) {
        byte[] scalar = new Hasher("quorate scalar").add(secret).finish().toByteArray();
        byte[] product = new byte[X25519.POINT_SIZE];
        return point.size() == SHARE_BYTES && X25519.calculateAgreement(scalar, 0, point.toByteArray(), 0, product, 0)
                ? ByteString.copyFrom(product)
                : new Hasher("quorate no key").add(secret).finish();
    }

    /**
     * Elligator 2, as in RFC 9380, section 6.7.1. A plain hash would lie on the curve's twist half of the time, and a share
     * would give that bit away. So would the time, if anything branched on it.
     */
    static ByteString mapToCurve(ByteString hash) {
        int[] one = X25519Field.create();
        X25519Field.one(one);
        int[] a = X25519Field.create();
        X25519Field.mul(one, A, a);

        // u = -A / (1 + 2 r^2)
        int[] u = X25519Field.create();
        X25519Field.decode(hash.toByteArray(), 0, u);
        X25519Field.sqr(u, u);
        X25519Field.mul(u, 2, u);
        X25519Field.addOne(u);
        X25519Field.inv(u, u);
        X25519Field.mul(u, A, u);
        X25519Field.negate(u, u);

        // The curve has a point at u if ((u + A) u + 1) u is a square, and otherwise at -u - A.
        int[] other = X25519Field.create();
        X25519Field.add(u, a, other);
        int[] square = X25519Field.create();
        X25519Field.mul(other, u, square);
        X25519Field.addOne(square);
        X25519Field.mul(square, u, square);
        X25519Field.negate(other, other);
        X25519Field.cmov(~squareMask(square), other, 0, u, 0);

        byte[] point = new byte[X25519.POINT_SIZE];
        X25519Field.carry(u);
        X25519Field.normalize(u);
        X25519Field.encode(u, point, 0);
        return ByteString.copyFrom(point);
    }

    /**
     * All ones if x is a square, and otherwise zero. This is Euler's criterion: (p - 1) / 2 is 2^254 - 10, so x is a square
     * if x^(2^254) = x^10.
     */
    private static int squareMask(int[] x) {
        int[] high = X25519Field.create();
        X25519Field.sqr(x, 254, high);
        X25519Field.normalize(high);
        int[] tenth = X25519Field.create();
        X25519Field.sqr(x, 2, tenth);
        X25519Field.mul(tenth, x, tenth);
        X25519Field.sqr(tenth, tenth);
        X25519Field.normalize(tenth);
        return X25519Field.areEqual(high, tenth);
    }
}
