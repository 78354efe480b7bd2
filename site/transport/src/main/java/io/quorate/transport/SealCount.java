package io.quorate.transport;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Federation;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which sites say that they hold which seals of one night. Sites and clients count alike, so a client carries what a site misses. */
public final class SealCount {
    /** One line of a site's list. */
    public record Listed(BankSeal seal, boolean isWhole) {}

    /**
     * One seal, and who has it.
     *
     * @param listing the sites that have acknowledged it
     * @param whole those of them that still have every part
     */
    public record Holders(BankSeal seal, SortedSet<String> listing, SortedSet<String> whole) {}

    private final Federation federation;
    private final int silentSites;
    private final Map<ByteString, Holders> bySeal = new HashMap<>();

    public SealCount(Federation federation, Map<String, List<Listed>> bySite) {
        this.federation = federation;
        this.silentSites = federation.size() - bySite.size();
        bySite.forEach((site, listing) -> {
            for (Listed listed : listing) {
                Holders holders = bySeal.computeIfAbsent(
                        listed.seal().digest(), first -> new Holders(listed.seal(), new TreeSet<>(), new TreeSet<>()));
                holders.listing().add(site);
                if (listed.isWhole()) {
                    holders.whole().add(site);
                }
            }
        });
    }

    /** The nights that may have an acknowledged file, by the rule of {@link #toKeep}. */
    public static SortedSet<String> nightsIn(Federation federation, Map<String, List<String>> bySite) {
        int silent = federation.size() - bySite.size();
        Multiset<String> listed = HashMultiset.create(Iterables.concat(bySite.values()));
        return new TreeSet<>(
                Sets.filter(listed.elementSet(), night -> listed.count(night) + silent >= federation.witnesses()));
    }

    /** Every seal that some site lists, though it may not be its bank's. */
    public Collection<Holders> all() {
        return bySeal.values();
    }

    public Optional<Holders> find(ByteString sealDigest) {
        return Optional.ofNullable(bySeal.get(sealDigest));
    }

    /**
     * The files that may have been acknowledged, and that their bank has neither replaced before its close nor withdrawn. One
     * for each path, in order. With up to f sites lying or wiped, f+1 others hold such a file, and each lists it or is silent.
     */
    public List<Holders> toKeep(Function<String, Optional<Close>> closeOfBank) {
        Map<String, Optional<Close>> closes = new HashMap<>();
        Set<ByteString> replaced = all().stream()
                .filter(file -> !file.seal().content().getIsCorrection()
                        && file.listing().size() >= federation.witnesses())
                .flatMap(this::predecessorsOf)
                .collect(Collectors.toSet());
        SortedMap<String, Holders> byPath = new TreeMap<>();
        for (Holders file : all()) {
            Optional<Close> close = closes.computeIfAbsent(file.seal().content().getBank(), closeOfBank);
            boolean isUpToTheClose = close.isPresent() && !file.seal().content().getIsCorrection();
            boolean isKept = isUpToTheClose
                    ? close.get().seals().contains(file.seal().digest())
                    : file.listing().size() + silentSites >= federation.witnesses()
                            && !replaced.contains(file.seal().digest());
            if (isKept) {
                byPath.merge(
                        file.seal().path(),
                        file,
                        BinaryOperator.maxBy(
                                Comparator.comparingInt(rival -> rival.listing().size())));
            }
        }
        return List.copyOf(byPath.values());
    }

    /** A seal names another by a digest that covers that one's own predecessor, so the chain ends. */
    private Stream<ByteString> predecessorsOf(Holders file) {
        return Stream.iterate(
                file.seal().content().getReplaces(),
                digest -> !digest.isEmpty(),
                digest -> find(digest)
                        .map(former -> former.seal().content().getReplaces())
                        .orElse(ByteString.EMPTY));
    }
}
