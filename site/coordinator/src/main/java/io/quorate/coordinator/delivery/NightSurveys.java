package io.quorate.coordinator.delivery;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Level;
import io.quorate.protocol.model.BankSeal;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SealCount;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Looks at nights for the console. However often it is asked, it seldom asks the peers. Thread-safe. */
public final class NightSurveys {
    /** While this site's own files stay the same. A list takes some 500 bytes a file, from each peer. */
    private static final Duration PEERS_WORD_LASTS = Duration.ofSeconds(30);

    private record Heard(Set<ByteString> ownWhole, Map<String, List<SealCount.Listed>> byPeer) {}

    private final NightCounts counts;
    private final Level level;
    private final Cache<String, Heard> byNight =
            CacheBuilder.newBuilder().expireAfterWrite(PEERS_WORD_LASTS).build();

    public NightSurveys(NightCounts counts, Level level) {
        this.counts = counts;
        this.level = level;
    }

    /** So many of the store's nights, the last by name first. */
    public List<String> latestNights(int count) throws IOException {
        return counts.store().seals().nights().stream()
                .sorted(Comparator.reverseOrder())
                .filter(night -> !isRemoved(night))
                .limit(count)
                .toList();
    }

    public boolean isRemoved(String night) {
        return counts.names().isRemoved(night);
    }

    public NightSurvey of(String night, boolean asksPeers) throws IOException {
        List<SealCount.Listed> own = counts.ownOf(night);
        Map<String, List<SealCount.Listed>> atPeers =
                asksPeers && level.isAtLeast(PeerSeals.LEVEL) ? hear(night, own) : Map.of();
        SortedMap<String, SealCount.Holders> byName = new TreeMap<>();
        for (SealCount.Holders file : counts.toKeep(night, own, atPeers)) {
            byName.merge(
                    BankSeal.withoutSerial(file.seal().path()),
                    file,
                    BinaryOperator.maxBy(
                            Comparator.comparingInt(any -> any.seal().content().getSerial())));
        }
        ListMultimap<String, SealCount.Holders> byBank =
                Multimaps.index(byName.values(), file -> file.seal().content().getBank());
        FederationFile federation = counts.federation().get();
        SortedMap<String, NightSurvey.Bank> banks = new TreeMap<>();
        for (String bank : Sets.union(federation.banks(), byBank.keySet())) {
            banks.put(
                    bank,
                    new NightSurvey.Bank(counts.names().closeOf(night, bank).isPresent(), byBank.get(bank)));
        }
        SortedSet<String> sites = new TreeSet<>(atPeers.keySet());
        sites.add(counts.self().name());
        return new NightSurvey(banks, sites);
    }

    private Map<String, List<SealCount.Listed>> hear(String night, List<SealCount.Listed> own) {
        Set<ByteString> whole = own.stream()
                .filter(SealCount.Listed::isWhole)
                .map(listed -> listed.seal().digest())
                .collect(Collectors.toSet());
        Heard heard = byNight.getIfPresent(night);
        if (heard == null || !heard.ownWhole().equals(whole)) {
            try (PeerSeals peers = counts.dial()) {
                heard = new Heard(whole, peers.sealsOf(night, own));
            }
            byNight.put(night, heard);
        }
        return heard.byPeer();
    }
}
