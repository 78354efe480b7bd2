package io.quorate.client;

import com.google.common.collect.Sets;
import io.grpc.Deadline;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SealedNight;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SealCount;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Makes datasets of sealed files. Their manifests follow from what the banks have signed, and not from what any site lists. All
 * files lie under the night's root, as those of a derived dataset lie under its base's.
 */
record SealedNights(
        Sites sites,
        RegisterClient register,
        Datasets datasets,
        Supplier<FederationFile> federation,
        Function<SiteConnection, ReceiverLanes> lanes) {

    /** By bank. A bank may look up only its own. */
    SortedMap<String, Close> closesOf(String night, Deadline deadline) {
        SortedMap<String, Close> closes = new TreeMap<>();
        register.list(Names.CLOSE + night + ".", soon(deadline)).values().stream()
                .map(Closing::closeIn)
                .filter(close -> close.night().equals(night))
                .forEach(close -> closes.put(close.bank(), close));
        return closes;
    }

    boolean isRemoved(String night, Deadline deadline) {
        return register.lookupOnce(Names.NIGHT_REMOVAL + night, soon(deadline)).isPresent();
    }

    Holding adopt(String name, String night, Collection<String> withoutBanks, Deadline deadline) {
        Future<Boolean> isRemoved = sites.meanwhile(() -> isRemoved(night, deadline));
        Optional<BindDataset> bound = datasets.earlierBinding(name, deadline);
        if (bound.isEmpty() && Sites.join(isRemoved)) {
            throw QuorateException.refused("dataset " + name + " is refused: night " + night + " was removed");
        }
        BindDataset.Builder request = BindDataset.newBuilder()
                .setName(name)
                .setNight(SealedNight.newBuilder().setName(night).addAllWithoutBanks(new TreeSet<>(withoutBanks)));
        if (bound.isPresent()) {
            requireSameNight(bound.get(), request.getNight(), "");
            // A bank that was admitted since is no reason to refuse a repeat.
            Manifest manifest = datasets.manifestOf(bound.get(), deadline);
            return bind(request, manifest, census(night, deadline), bound, deadline);
        }
        SortedMap<String, Close> closes = closesOf(night, deadline);
        // After the closes, so that it has all their files.
        SealCensus census = census(night, deadline);
        // The federation's file may be older than a bank.
        SortedSet<String> banks = federation.get().banks();
        banks.addAll(closes.keySet());
        banks.addAll(census.banks());
        Set<String> unknown = Sets.difference(new TreeSet<>(withoutBanks), banks);
        if (!unknown.isEmpty()) {
            throw QuorateException.refused("there is no bank " + Untrusted.paths(List.copyOf(unknown)));
        }
        banks.removeAll(withoutBanks);
        Set<String> open = Sets.difference(banks, closes.keySet());
        if (!open.isEmpty()) {
            throw QuorateException.refused("dataset " + name + " is refused: night " + night + " is not closed by "
                    + String.join(", ", open) + ". Wait, or go on with --without-bank CODE");
        }
        List<ManifestFile> files = new ArrayList<>();
        for (String bank : banks) {
            List<SealCount.Holders> found = census.filesOf(closes.get(bank));
            if (found.size() < closes.get(bank).seals().size()) {
                throw QuorateException.refused("the close of bank " + bank + " lists a file that no site holds."
                        + " Have the bank deliver its files again, or go on with --without-bank " + bank);
            }
            found.forEach(file -> files.add(lineOf(file.seal())));
        }
        return bind(request, manifestOf(files), census, bound, deadline);
    }

    /**
     * @param corrections each a path in the night, as {@code BANK/NAME}
     * @param without paths in the base
     */
    Holding derive(String name, BindDataset base, List<String> corrections, List<String> without, Deadline deadline) {
        String night = base.getNight().getName();
        Optional<BindDataset> bound = datasets.earlierBinding(name, deadline);
        if (bound.isEmpty()) {
            datasets.show(base.getName(), soon(deadline));
        }
        SealCensus census = census(night, deadline);
        Map<String, ManifestFile> files = new TreeMap<>();
        datasets.manifestOf(base, deadline).getFilesList().forEach(file -> files.put(file.getPath(), file));
        Set<String> hadFiles = banksOf(files.keySet());
        for (String path : new TreeSet<>(without)) {
            if (files.remove(path) == null) {
                throw QuorateException.refused("dataset %s has no file %s; `quorate dataset files %s` lists its files"
                        .formatted(base.getName(), Untrusted.line(path), base.getName()));
            }
        }
        for (String path : corrections) {
            BankSeal correction = census.correctionAt(path)
                    .orElseThrow(() -> QuorateException.refused("night " + night + " has no acknowledged correction "
                            + Untrusted.line(path) + "; `quorate deliveries " + night + "` lists those that it has"));
            if (bound.isEmpty()) {
                SettledOnce.requireQuorum(sites.federation(), correction, census.sitesListing(correction));
            }
            ManifestFile file = lineOf(correction);
            files.keySet()
                    .removeIf(former -> BankSeal.withoutSerial(former).equals(BankSeal.withoutSerial(file.getPath())));
            requireNoTwin(correction, files.values());
            files.put(file.getPath(), file);
        }
        // A bank that was gone without stays so, since a correction need not be all of its files.
        SortedSet<String> missing = new TreeSet<>(base.getNight().getWithoutBanksList());
        missing.addAll(Sets.difference(hadFiles, banksOf(files.keySet())));
        BindDataset.Builder request = Datasets.derivedFrom(base)
                .setName(name)
                .setNight(SealedNight.newBuilder().setName(night).addAllWithoutBanks(missing));
        return bind(request, manifestOf(files.values()), census, bound, deadline);
    }

    private Holding bind(
            BindDataset.Builder request,
            Manifest manifest,
            SealCensus census,
            Optional<BindDataset> bound,
            Deadline deadline) {
        LocalDataset local = new LocalDataset(Path.of(""), manifest, Digests.sha256(manifest.toByteString()));
        SealedNight night = request.getNight();
        try (HoleFilling holes =
                new HoleFilling(sites, lanes, census, manifest.getFilesList(), HoleFilling.MAX_BYTES)) {
            Holding holding = datasets.bindSealed(request, local, bound, holes, deadline);
            // A rival may have bound the same files, and said something else of the banks.
            requireSameNight(datasets.bindingOf(request.getName(), deadline), night, request.getBase());
            return holding;
        }
    }

    /** Sites that had missed the first may have taken the second. */
    private static void requireNoTwin(BankSeal correction, Collection<ManifestFile> files) {
        for (ManifestFile file : files) {
            if (correction.hasPayments()
                    && file.getDigest().equals(correction.content().getDigest())) {
                throw QuorateException.refused(correction.path() + " is a duplicate of " + file.getPath());
            }
        }
    }

    private static void requireSameNight(BindDataset bound, SealedNight night, String base) {
        if (!bound.getNight().equals(night) || bound.getBase().isEmpty() != base.isEmpty()) {
            throw new QuorateException(
                    QuorateException.Kind.CONFLICT,
                    "dataset " + bound.getName()
                            + " is bound to other files, or goes without other banks; `quorate dataset show "
                            + bound.getName() + "` describes it. Choose another name");
        }
    }

    SealCensus census(String night, Deadline deadline) {
        return SealCensus.take(sites, federation.get(), night, List.of(), deadline);
    }

    private Deadline soon(Deadline deadline) {
        return Patience.after(sites.patience().answer()).minimum(deadline);
    }

    private static Manifest manifestOf(Collection<ManifestFile> files) {
        if (files.isEmpty()) {
            throw QuorateException.refused("that would leave no file, and a dataset needs one");
        }
        return Manifests.of(files);
    }

    static ManifestFile lineOf(BankSeal seal) {
        return ManifestFile.newBuilder()
                .setPath(Nights.SEALED_BY + seal.path())
                .setLengthBytes(seal.content().getLengthBytes())
                .setDigest(seal.content().getDigest())
                .setRoot(Nights.rootOf(seal.content().getNight()))
                .build();
    }

    private static Set<String> banksOf(Set<String> paths) {
        Set<String> banks = new TreeSet<>();
        paths.forEach(path -> banks.add(path.substring(Nights.SEALED_BY.length(), path.indexOf('/'))));
        return banks;
    }
}
