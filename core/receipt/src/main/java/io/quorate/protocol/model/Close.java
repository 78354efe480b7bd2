package io.quorate.protocol.model;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.CloseNight;
import io.quorate.protocol.wire.CloseStatement;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A bank's well-formed word on which of its files make up a night. Whether the signature is good is another question.
 *
 * @param seals the digests of the night's
 * @param leftOut those of the bank's other seals, which were replaced or withdrawn
 * @param payments those of the night's files: see {@link BankSeal#payments}. There are none before level 10 of the wire
 */
public record Close(
        Signed signed,
        String night,
        String bank,
        ImmutableSet<ByteString> seals,
        ImmutableSet<ByteString> leftOut,
        ImmutableSet<Long> payments) {

    public static final int LEVEL_OF_PAYMENTS = 10;

    /** Empty unless the payload is a {@link Request} with a well-formed {@link CloseNight}, and nothing else. */
    public static Optional<Close> read(Signed signed) {
        return Unpadded.parse(signed.getPayload(), Request.getDefaultInstance())
                .filter(request -> request.equals(Request.newBuilder()
                        .setCloseNight(request.getCloseNight())
                        .build()))
                .map(Request::getCloseNight)
                .filter(close -> Nights.isValid(close.getNight()) && BankSeal.isBank(close.getBank()))
                .filter(close -> close.getPaymentsCount() <= close.getSeals().size() / Digests.BYTES)
                .flatMap(close -> Optional.of(new Close(
                                signed,
                                close.getNight(),
                                close.getBank(),
                                split(close.getSeals()),
                                split(close.getLeftOut()),
                                ImmutableSet.copyOf(close.getPaymentsList())))
                        .filter(read ->
                                Sets.intersection(read.seals, read.leftOut).isEmpty()
                                        && requestFor(read.night, read.bank, read.seals, read.leftOut, read.payments)
                                                .getCloseNight()
                                                .equals(close)));
    }

    public static Request requestFor(
            String night, String bank, Collection<ByteString> seals, Collection<ByteString> leftOut) {
        return requestFor(night, bank, seals, leftOut, Set.of());
    }

    public static Request requestFor(
            String night,
            String bank,
            Collection<ByteString> seals,
            Collection<ByteString> leftOut,
            Set<Long> payments) {
        return Request.newBuilder()
                .setCloseNight(CloseNight.newBuilder()
                        .setNight(night)
                        .setBank(bank)
                        .setSeals(join(seals))
                        .setLeftOut(join(leftOut))
                        .addAllPayments(new TreeSet<>(payments)))
                .build();
    }

    public String name() {
        return Nights.closeOf(night, bank);
    }

    /** It covers the signer's name, since sites vouch that this client was the bank's. */
    public CloseStatement statement() {
        return CloseStatement.newBuilder()
                .setCloseDigest(new Hasher("quorate close")
                        .add(signed.getSigner())
                        .add(signed.getPayload())
                        .finish())
                .build();
    }

    public boolean names(BankSeal seal) {
        return seals.contains(seal.digest()) || leftOut.contains(seal.digest());
    }

    private static ByteString join(Collection<ByteString> digests) {
        return ByteString.copyFrom(digests.stream()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList());
    }

    private static ImmutableSet<ByteString> split(ByteString joined) {
        ImmutableSet.Builder<ByteString> digests = ImmutableSet.builder();
        for (int at = 0; at + Digests.BYTES <= joined.size(); at += Digests.BYTES) {
            digests.add(joined.substring(at, at + Digests.BYTES));
        }
        return digests.build();
    }
}
