package io.quorate.client;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.grpc.Status;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SealCount;
import io.quorate.transport.SealCount.Holders;
import io.quorate.transport.SealCount.Listed;
import io.quorate.transport.SealLists;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsWanted;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The seals of a night that n-f sites or more hold. Every acknowledged file is among them, since f+1 correct sites have signed
 * for it. A liar can add only what the bank has really signed.
 */
final class SealCensus {
    /** Beyond so many, it is cheaper to ask for all. */
    private static final int MAX_NAMES = 2_000;

    private final Sites sites;
    private final FederationFile federation;
    private final String night;
    private final SealLists lists;
    private final ListMultimap<String, Holders> byName =
            MultimapBuilder.treeKeys().arrayListValues().build();
    private final Set<String> takingPayments = ConcurrentHashMap.newKeySet();
    private SealCount count;
    private Replies<List<Listed>> replies;

    private SealCensus(Sites sites, FederationFile federation, String night) {
        this.sites = sites;
        this.federation = federation;
        this.night = night;
        this.lists = new SealLists(sites.verifier(), () -> SiteFailure.unverifiable(Status.UNAVAILABLE));
    }

    /** @param names if there are any, others may be left out */
    static SealCensus take(
            Sites sites, FederationFile federation, String night, List<String> names, Deadline deadline) {
        SealCensus census = new SealCensus(sites, federation, night);
        SealsWanted wanted = SealsWanted.newBuilder()
                .setNight(night)
                .addAllNames(names.size() <= MAX_NAMES ? names : List.of())
                .build();
        census.replies = BankQuestions.askAllButFaulty(
                sites,
                "the deliveries of night " + night,
                (site, onPage) -> census.list(site, wanted, onPage),
                deadline);
        census.count();
        return census;
    }

    /** Every seal that some site lists, though it may not be its bank's. */
    Collection<Holders> entries() {
        return count.all();
    }

    List<BankSeal> allOf(String bank) {
        return entries().stream()
                .map(Holders::seal)
                .filter(seal -> seal.content().getBank().equals(bank))
                .toList();
    }

    /** Those that have delivered anything. */
    SortedSet<String> banks() {
        SortedSet<String> banks = new TreeSet<>();
        byName.values().forEach(entry -> banks.add(entry.seal().content().getBank()));
        return banks;
    }

    /** As the sites count them: see {@link SealCount#toKeep}. */
    List<Holders> toKeep(Map<String, Close> closes) {
        return count.toKeep(bank -> Optional.ofNullable(closes.get(bank)));
    }

    Set<String> answering() {
        return replies.answers().keySet();
    }

    /** Whether a correct site says that a close may list its payments. */
    boolean takesPayments() {
        return takingPayments.size() >= sites.federation().witnesses();
    }

    int sitesListing(BankSeal seal) {
        return count.find(seal.digest()).map(file -> file.listing().size()).orElse(0);
    }

    /** Those that have given its path to another seal. */
    Set<String> sitesWithARivalOf(BankSeal seal) {
        return named(seal.content().getBank(), seal.content().getName()).stream()
                .filter(other -> areRivals(other.seal(), seal))
                .flatMap(other -> other.listing().stream())
                .collect(Collectors.toSet());
    }

    /** Whether its rivals leave it enough sites. */
    boolean canBeAcknowledged(BankSeal seal) {
        return sites.federation().size() - sitesWithARivalOf(seal).size()
                >= sites.federation().correctMajority();
    }

    int silentSites() {
        return replies.missing().size();
    }

    List<Holders> named(String bank, String name) {
        return byName.get(bank + "/" + name);
    }

    /** The seals of this name with the highest serial. There are several only if the bank has delivered rivals at once. */
    List<Holders> latest(String bank, String name) {
        return latestOf(named(bank, name));
    }

    /** One for each name, in order. */
    List<Holders> latestBeforeClose(String bank) {
        return latestOfEach(bank, false);
    }

    /** The seal at exactly this path, or else the name's latest, if that is a correction which a correct site has signed for. */
    Optional<BankSeal> correctionAt(String path) {
        List<Holders> all = byName.get(BankSeal.withoutSerial(path));
        return latestOf(all.stream()
                        .filter(entry -> path.equals(BankSeal.withoutSerial(path))
                                || entry.seal().path().equals(path))
                        .toList())
                .stream()
                .findFirst()
                .filter(entry -> entry.listing().size() >= sites.federation().witnesses())
                .map(Holders::seal)
                .filter(seal -> seal.content().getIsCorrection());
    }

    /** Those of the close's files that were found, in order of path. A close that lists two of one path has lost one. */
    List<Holders> filesOf(Close close) {
        SortedMap<String, Holders> files = new TreeMap<>();
        close.seals().stream()
                .flatMap(digest -> count.find(digest).stream())
                .filter(entry -> entry.seal().content().getBank().equals(close.bank()))
                .forEach(entry -> files.put(entry.seal().path(), entry));
        return List.copyOf(files.values());
    }

    boolean hasRivalAt(SiteConnection site, BankSeal seal) {
        return listingOf(site).stream().anyMatch(listed -> areRivals(listed.seal(), seal));
    }

    private static boolean areRivals(BankSeal one, BankSeal other) {
        return one.path().equals(other.path()) && !one.digest().equals(other.digest());
    }

    /** A site that had not answered is asked again. */
    private List<Listed> listingOf(SiteConnection site) {
        return replies.answers().containsKey(site.name())
                ? replies.answers().get(site.name())
                : list(site, SealsWanted.newBuilder().setNight(night).build(), () -> {});
    }

    /** The digests of the seals whose files the site has whole. */
    Set<ByteString> wholeAt(SiteConnection site) {
        return listingOf(site).stream()
                .filter(Listed::isWhole)
                .map(listed -> listed.seal().digest())
                .collect(Collectors.toSet());
    }

    NightDeliveries report(Set<String> listedBanks, Map<String, Close> closes) {
        SortedMap<String, NightDeliveries.OfBank> banks = new TreeMap<>();
        for (String bank : Sets.union(Sets.union(listedBanks, closes.keySet()), banks())) {
            Optional<Close> close = Optional.ofNullable(closes.get(bank));
            List<Holders> files = close.map(this::filesOf).orElseGet(() -> latestBeforeClose(bank));
            banks.put(
                    bank,
                    new NightDeliveries.OfBank(
                            close.isPresent(),
                            describe(files),
                            describe(latestOfEach(bank, true)),
                            close.map(bound -> bound.seals().size() - files.size())
                                    .orElse(0)));
        }
        return new NightDeliveries(banks, List.copyOf(replies.answers().keySet()), replies.missing());
    }

    private static List<SealedFile> describe(List<Holders> files) {
        return files.stream()
                .map(file -> SealedFile.of(file.seal(), file.whole()))
                .toList();
    }

    private List<Holders> latestOfEach(String bank, boolean areCorrections) {
        return byName.keySet().stream()
                .filter(name -> name.startsWith(bank))
                .flatMap(name -> latestOf(byName.get(name).stream()
                                .filter(entry -> entry.seal().content().getIsCorrection() == areCorrections)
                                .toList())
                        .stream()
                        .limit(1))
                .toList();
    }

    /** The one that the most sites hold comes first. */
    private static List<Holders> latestOf(List<Holders> entries) {
        int serial = entries.stream()
                .mapToInt(entry -> entry.seal().content().getSerial())
                .max()
                .orElse(0);
        return entries.stream()
                .filter(entry -> entry.seal().content().getSerial() == serial)
                .sorted(Comparator.comparing((Holders entry) -> -entry.listing().size())
                        .thenComparing(entry -> entry.seal().digest(), ByteString.unsignedLexicographicalComparator()))
                .toList();
    }

    private List<Listed> list(SiteConnection site, SealsWanted wanted, Runnable onPage) {
        return lists.seals(
                next -> {
                    SealsHeld page = site.banks().listSeals(next);
                    if (page.getTakesPayments()) {
                        takingPayments.add(site.name());
                    }
                    return page;
                },
                wanted,
                onPage);
    }

    private void count() {
        count = new SealCount(sites.federation(), replies.answers());
        entries().stream()
                .filter(this::isOfItsBank)
                .forEach(entry -> byName.put(BankSeal.withoutSerial(entry.seal().path()), entry));
    }

    /** Its signer may have been revoked since. Then a correct site must vouch that it was the bank's. */
    private boolean isOfItsBank(Holders entry) {
        return entry.listing().size() >= sites.federation().witnesses()
                || federation
                        .bankOf(entry.seal().signed().getSigner())
                        .equals(Optional.of(entry.seal().content().getBank()));
    }
}
