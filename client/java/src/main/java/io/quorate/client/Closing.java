package io.quorate.client;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.CloseBinding;
import io.quorate.protocol.wire.CloseStatement;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.FederationFile;
import io.quorate.transport.SealCount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Binds the list of one bank's files of one night. */
record Closing(
        Sites sites, RegisterClient register, FederationFile federation, Signer signer, String night, String bank) {

    /** The register has checked that it is well formed. */
    static Close closeIn(Proposal decided) {
        return Close.read(decided.getClose().getRequest()).orElseThrow();
    }

    Optional<Close> bound(Deadline deadline) {
        return register.lookupOnce(Nights.closeOf(night, bank), soon(deadline)).map(proof -> closeIn(proof.value()));
    }

    /** @param withdrawn the names of files to leave out */
    Close close(Set<String> withdrawn, Deadline deadline) {
        Optional<Close> earlier = bound(deadline);
        SealCensus census = SealCensus.take(sites, federation, night, List.of(), deadline);
        List<SealCount.Holders> latest = census.latestBeforeClose(bank);
        Set<String> unknown = new TreeSet<>(withdrawn);
        latest.forEach(file -> unknown.remove(file.seal().content().getName()));
        if (!unknown.isEmpty()) {
            throw QuorateException.refused("bank " + bank + " has delivered no " + Untrusted.paths(List.copyOf(unknown))
                    + " for night " + night);
        }
        if (earlier.isPresent()) {
            register.awaitSaved(earlier.get().name(), decided(deadline));
            boolean hasOne = latest.stream()
                    .map(SealCount.Holders::seal)
                    .anyMatch(seal -> withdrawn.contains(seal.content().getName())
                            && earlier.get().seals().contains(seal.digest()));
            if (hasOne) {
                throw closedOtherwise();
            }
            return earlier.get();
        }
        List<SealCount.Holders> kept = latest.stream()
                .filter(file -> !withdrawn.contains(file.seal().content().getName()))
                .toList();
        requireAcknowledged(kept, census);
        Set<ByteString> seals = kept.stream().map(file -> file.seal().digest()).collect(Collectors.toSet());
        List<ByteString> leftOut = census.allOf(bank).stream()
                .map(BankSeal::digest)
                .filter(digest -> !seals.contains(digest))
                .toList();
        Set<Long> payments = paymentsOf(kept);
        Close close = Close.read(signer.sign(
                        Close.requestFor(night, bank, seals, leftOut, census.takesPayments() ? payments : Set.of())))
                .orElseThrow();
        Close bound = bind(close, deadline);
        if (!bound.seals().equals(close.seals())) {
            throw closedOtherwise();
        }
        return bound;
    }

    /** Two deliveries at once can leave the same bytes under two names, each at some of the sites. */
    private Set<Long> paymentsOf(List<SealCount.Holders> files) {
        Map<Long, String> names = new HashMap<>();
        for (SealCount.Holders file : files) {
            String name = file.seal().content().getName();
            file.seal().payments().map(payments -> names.put(payments, name)).ifPresent(twin -> {
                throw QuorateException.refused("bank " + bank + " cannot close night " + night + ": " + name
                        + " is a duplicate of " + twin + ". Close --without one of them");
            });
        }
        return names.keySet();
    }

    /** A delivery that was broken off must neither slip into the night, nor out of it unnoticed. */
    private void requireAcknowledged(List<SealCount.Holders> files, SealCensus census) {
        int needed =
                Math.max(sites.federation().witnesses(), sites.federation().correctMajority() - census.silentSites());
        List<String> unfinished = new ArrayList<>();
        files.stream()
                .filter(file -> file.whole().size() < needed)
                .forEach(file -> unfinished.add(file.seal().content().getName()));
        if (!unfinished.isEmpty()) {
            throw QuorateException.refused("bank " + bank + " cannot close night " + night + ": too few sites hold "
                    + Untrusted.paths(unfinished) + ". Deliver each again, or close with --without NAME");
        }
    }

    private Close bind(Close close, Deadline deadline) {
        String subject = "the close of night " + night;
        Replies<Signed> replies;
        try (QuorumCall<Signed> call = sites.quorumCall(site -> statementOf(site, close))) {
            replies = call.await(
                    so -> so.answers().size() >= sites.allButFaulty()
                            || so.refusals().size() > sites.federation().faults(),
                    decided(deadline));
        }
        if (replies.answers().size() < sites.allButFaulty()) {
            // A site that has signed takes no further file, so something may have changed.
            throw replies.answers().isEmpty()
                    ? replies.shortfall(subject, sites.allButFaulty(), sites.federation())
                    : replies.unproven(subject, sites.allButFaulty(), sites.federation(), replies.missing());
        }
        Proposal value = Proposal.newBuilder()
                .setName(close.name())
                .setClose(CloseBinding.newBuilder()
                        .setRequest(close.signed())
                        .addAllStatements(replies.answers().values()))
                .build();
        return closeIn(register.offer(value, sites.federation().sites(), subject, decided(deadline))
                .value());
    }

    private Signed statementOf(SiteConnection site, Close close) {
        Signed statement = site.banks().signClose(close.signed());
        if (!statement.getSigner().equals(site.name())
                || !sites.verifier()
                        .openFromSite(statement, CloseStatement.getDefaultInstance())
                        .equals(Optional.of(close.statement()))) {
            throw SiteConnection.trouble("has not signed for the close");
        }
        return statement;
    }

    private QuorateException closedOtherwise() {
        return new QuorateException(
                QuorateException.Kind.CONFLICT,
                "bank " + bank + " has closed night " + night + " with other files; `quorate deliveries " + night
                        + " --json` lists them");
    }

    private Deadline soon(Deadline deadline) {
        return Patience.after(sites.patience().answer()).minimum(deadline);
    }

    private Deadline decided(Deadline deadline) {
        return Patience.after(sites.patience().decision()).minimum(deadline);
    }
}
