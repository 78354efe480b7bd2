package io.quorate.transport;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.wire.NightsHeld;
import io.quorate.transport.wire.NightsWanted;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsWanted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads a site's lists of nights and seals page by page, for a client or a peer. Throws as gRPC does. Thread-safe. */
public final class SealLists {
    /** Ten years of nights for each of sixty banks, were no two alike. A liar could go on for ever. */
    private static final int MAX_NIGHTS = 250_000;

    private final SignatureVerifier verifier;
    private final Supplier<RuntimeException> unverifiable;
    private final Map<Signed, BankSeal> opened = new ConcurrentHashMap<>();

    /** Each seal's signature is checked once, however many sites list it. */
    public SealLists(SignatureVerifier verifier, Supplier<RuntimeException> unverifiable) {
        this.verifier = verifier;
        this.unverifiable = unverifiable;
    }

    /** Spares the check of a seal that the caller holds itself. */
    public void trust(BankSeal seal) {
        opened.put(seal.signed(), seal);
    }

    public static List<String> nights(Function<NightsWanted, NightsHeld> site, Runnable onPage) {
        List<String> all = new ArrayList<>();
        String last = "";
        for (boolean hasMore = true; hasMore; ) {
            NightsHeld page =
                    site.apply(NightsWanted.newBuilder().setAfter(last).build());
            hasMore = page.getHasMore() && page.getNightsCount() > 0;
            for (String night : page.getNightsList()) {
                if (!Nights.isValid(night) || night.compareTo(last) <= 0 || all.size() == MAX_NIGHTS) {
                    throw nonsense("lists nights that cannot be, or out of order");
                }
                last = night;
                all.add(night);
            }
            onPage.run();
        }
        return all;
    }

    public List<SealCount.Listed> seals(Function<SealsWanted, SealsHeld> site, SealsWanted wanted, Runnable onPage) {
        List<SealCount.Listed> all = new ArrayList<>();
        String last = "";
        for (boolean hasMore = true; hasMore; ) {
            SealsHeld page = site.apply(wanted.toBuilder().setAfterPath(last).build());
            hasMore = page.getHasMore() && page.getFilesCount() > 0;
            // Other sites' pages have the same seals, so their threads would only wait for each other.
            List<Optional<BankSeal>> seals = page.getFilesList().parallelStream()
                    .map(held -> open(held.getSeal()))
                    .toList();
            for (int index = 0; index < seals.size(); index++) {
                BankSeal seal = seals.get(index).orElseThrow(unverifiable);
                if (!seal.content().getNight().equals(wanted.getNight())
                        || seal.path().compareTo(last) <= 0) {
                    throw nonsense("lists seals of another night, or out of order");
                }
                last = seal.path();
                all.add(new SealCount.Listed(seal, page.getFiles(index).getIsWhole()));
            }
            onPage.run();
        }
        return all;
    }

    private Optional<BankSeal> open(Signed seal) {
        return Optional.ofNullable(opened.computeIfAbsent(
                seal, signed -> BankSeal.open(verifier, signed).orElse(null)));
    }

    private static StatusRuntimeException nonsense(String words) {
        return Status.UNAVAILABLE.withDescription(words).asRuntimeException();
    }
}
