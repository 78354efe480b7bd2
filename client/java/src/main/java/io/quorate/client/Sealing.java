package io.quorate.client;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.quorate.client.sealing.BankFile;
import io.quorate.client.sealing.FileCheck;
import io.quorate.jobs.ControlTotals;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.FileNames;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.transport.SealCount;
import io.quorate.transport.Units;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Checks a request's files as settlement will, and seals them. It calls no site. */
final class Sealing {
    private final DeliveryRequest request;
    private final String bank;
    private final String client;
    private final Signer signer;

    Sealing(DeliveryRequest request, String bank, String client, Signer signer) {
        this.request = request;
        this.bank = bank;
        this.client = client;
        this.signer = signer;
    }

    /** Throws, naming each file that would stop the night, unless all are fit to be sent. */
    List<FileCheck> check(Supplier<Path> scratch) {
        int cores = Runtime.getRuntime().availableProcessors();
        ExecutorService files = pool(cores);
        ExecutorService stretches = pool(cores);
        AtomicLong readBytes = new AtomicLong();
        try {
            List<Future<FileCheck>> pending = request.files.stream()
                    .map(path -> files.submit(() -> check(path, scratch, stretches, readBytes)))
                    .toList();
            ProgressLines progress = new ProgressLines(request.onProgress);
            List<FileCheck> checks = new ArrayList<>();
            for (Future<FileCheck> check : pending) {
                checks.add(progress.await(
                        check,
                        () -> "checked " + Units.describeBytes(readBytes.get()) + ", and " + checks.size() + " of "
                                + Units.count(pending.size(), "file")));
            }
            requireFit(checks);
            return checks;
        } finally {
            files.shutdownNow();
            stretches.shutdownNow();
        }
    }

    /** What the sites have of the bank's night. The close is there if it is bound. */
    record Standing(SealCensus census, Optional<Close> close) {}

    /** @param hasLostARace whether this delivery has been tried with other seals */
    List<Courier.Parcel> seal(List<FileCheck> checks, Standing standing, boolean hasLostARace) {
        try {
            return checks.stream()
                    .map(check -> new Courier.Parcel(
                            check.file(),
                            seal(check, standing.census(), standing.close(), hasLostARace),
                            standing.census().named(bank, check.file().name()).isEmpty()))
                    .toList();
        } catch (QuorateException failure) {
            throw failure.kind() == QuorateException.Kind.CONFLICT && !hasLostARace
                    ? conflict(failure.getMessage() + ". Nothing was sent")
                    : failure;
        }
    }

    /** A seal follows from the file and from the seals that its name has had, so a repeat on any machine comes to the same one. */
    private BankSeal seal(FileCheck file, SealCensus census, Optional<Close> close, boolean hasLostARace) {
        FileSeal.Builder content = file.sealFor(request.night).setIsCorrection(request.isCorrection);
        String name = content.getName();
        if (request.isCorrection && close.isEmpty()) {
            throw QuorateException.refused("bank " + bank + " has not closed night " + request.night
                    + ", so it needs no correction; deliver without --correction, or with --replace");
        }
        if (!request.isCorrection && close.isPresent()) {
            return sealIn(close.get(), content, census);
        }
        List<SealCount.Holders> latest = census.latest(bank, name);
        if (latest.isEmpty()) {
            return sign(content);
        }
        Predicate<BankSeal> hasTheseBytes = seal -> seal.content().getDigest().equals(content.getDigest())
                && seal.content().getIsCorrection() == request.isCorrection;
        List<BankSeal> rivals = Lists.transform(latest, SealCount.Holders::seal);
        Optional<BankSeal> same = rivals.stream()
                .filter(hasTheseBytes.and(census::canBeAcknowledged))
                .findFirst();
        // A replacement of the same bytes ends a tie of rivals, or takes the file over from another of the bank's
        // clients.
        if (same.isPresent()
                && (!request.replaces
                        || hasLostARace
                        || (latest.size() == 1
                                && same.get().signed().getSigner().equals(client)))) {
            return same.get();
        }
        // Seals of the same bytes that have split the sites are replaced unasked, since no payment changes.
        Optional<BankSeal> other =
                rivals.stream().filter(hasTheseBytes.negate()).findFirst();
        BankSeal former = rivals.get(0);
        if (!request.replaces && other.isPresent()) {
            throw conflict("night " + request.night + " has another file " + name + ", of "
                    + Units.count(other.get().content().getLines(), "line")
                    + "; give this one another name, or deliver it with --replace");
        }
        if (former.content().getSerial() == BankSeal.MAX_SERIAL) {
            throw QuorateException.refused("a name may have " + BankSeal.MAX_SERIAL + " files in a night");
        }
        return sign(content.setSerial(former.content().getSerial() + 1).setReplaces(former.digest()));
    }

    /** After the close a file can only be repeated. If all sites have lost it, a name's first seal can be made again. */
    private BankSeal sealIn(Close close, FileSeal.Builder content, SealCensus census) {
        return Stream.concat(
                        census.named(bank, content.getName()).stream().map(SealCount.Holders::seal),
                        Stream.of(sign(content)))
                .filter(seal -> close.seals().contains(seal.digest())
                        && seal.content().getName().equals(content.getName())
                        && seal.content().getDigest().equals(content.getDigest()))
                .findFirst()
                .orElseThrow(() -> conflict("bank " + bank + " has closed night " + request.night + " without this "
                        + content.getName() + "; deliver it with --correction"));
    }

    private static QuorateException conflict(String reason) {
        return new QuorateException(QuorateException.Kind.CONFLICT, reason);
    }

    private BankSeal sign(FileSeal.Builder content) {
        return BankSeal.read(signer.sign(content.build())).orElseThrow();
    }

    private FileCheck check(Path path, Supplier<Path> scratch, ExecutorService stretches, AtomicLong readBytes)
            throws InterruptedException {
        try {
            BankFile file = BankFile.open(path, scratch);
            FileNames.objectionToSealing(file.name()).ifPresent(reason -> {
                throw refusal(path, reason);
            });
            long mostBytes = (long) BankSeal.MAX_PARTS * request.partBytes;
            if (file.lengthBytes() > mostBytes) {
                throw refusal(path, "a file may have " + Units.describeBytes(mostBytes) + "; split it");
            }
            return FileCheck.run(file, bank, request.partBytes, stretches, readBytes::addAndGet);
        } catch (IOException failure) {
            throw QuorateException.refused("deliver " + Untrusted.line(path.toString()), failure);
        }
    }

    private void requireFit(List<FileCheck> checks) {
        List<String> objections = new ArrayList<>();
        Map<String, Path> byName = new HashMap<>();
        Map<ByteString, Path> byPayments = new HashMap<>();
        for (FileCheck check : checks) {
            Path path = check.file().source();
            judge(check).ifPresent(objections::add);
            Path namesake = byName.putIfAbsent(check.file().name(), path);
            FileSeal.Builder content = check.sealFor(request.night);
            Path twin = content.getTotalsCount() == 0 ? null : byPayments.putIfAbsent(content.getDigest(), path);
            if (namesake != null) {
                objections.add(namesake + " and " + path + " would have the same name; rename one.");
            } else if (twin != null) {
                objections.add(path + " is a duplicate: it has the bytes of " + twin + ".");
            }
        }
        if (!objections.isEmpty()) {
            throw QuorateException.refused(String.join("\n", objections) + " Nothing was sent");
        }
    }

    /** Why the file would stop the night, if it would. */
    private Optional<String> judge(FileCheck check) {
        String name = check.file().name();
        Optional<String> objection = check.totals().objectionTo(name, request.limit);
        Optional<String> archive = objection.flatMap(any -> check.file().archiveFormat());
        if (archive.isPresent()) {
            return Optional.of("file " + name + " is a " + archive.get()
                    + " archive; deliver the files that are in it, or save a spreadsheet as CSV.");
        }
        showRejectedLines(check);
        if (objection.isEmpty() && check.totals().byCurrency().isEmpty()) {
            request.onWarning.accept(name + " has no payment");
        }
        return objection;
    }

    private void showRejectedLines(FileCheck check) {
        String name = check.file().name();
        List<ControlTotals.RejectedLine> shown = check.totals().firstBadLines();
        shown.forEach(bad -> request.onWarning.accept(
                String.format(Locale.ROOT, "%s, line %,d is rejected: %s", name, bad.line(), bad.reason())));
        long more = check.totals().tally().bad() - shown.size();
        if (more > 0) {
            request.onWarning.accept(name + " has " + Units.count(more, "more rejected line"));
        }
    }

    private static QuorateException refusal(Path path, String reason) {
        return QuorateException.refused("cannot deliver " + Untrusted.line(path.toString()) + ": " + reason);
    }

    static ExecutorService pool(int threads) {
        return Executors.newFixedThreadPool(
                threads,
                new ThreadFactoryBuilder()
                        .setNameFormat("quorate-deliver")
                        .setDaemon(true)
                        .build());
    }
}
