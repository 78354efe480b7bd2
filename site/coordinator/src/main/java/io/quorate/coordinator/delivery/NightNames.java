package io.quorate.coordinator.delivery;

import com.google.common.collect.ImmutableSet;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the register says of nights. Each question blocks, and throws while the site is catching up.
 *
 * @param takesPayments whether the level in force lets a close list its payments
 */
public record NightNames(
        Function<String, CompletableFuture<Optional<Decision>>> register,
        Function<String, CompletableFuture<List<String>>> namesUnder,
        Function<String, CompletableFuture<Boolean>> hasDatasetUnder,
        BooleanSupplier takesPayments) {

    Optional<Close> closeOf(String night, String bank) {
        return valueOf(Nights.closeOf(night, bank))
                .flatMap(value -> Close.read(value.getClose().getRequest()));
    }

    /** The bank's closes, and all removals of nights. */
    List<String> namesWithPayments(String bank) {
        return Stream.concat(
                        namesUnder.apply(Names.CLOSE).join().stream().filter(name -> name.endsWith("." + bank)),
                        namesUnder.apply(Names.NIGHT_REMOVAL).join().stream())
                .toList();
    }

    /** For one of {@link #namesWithPayments}. */
    static String nightOf(String name) {
        String subject = Names.subjectOf(name);
        return name.startsWith(Names.CLOSE) ? subject.substring(0, subject.lastIndexOf('.')) : subject;
    }

    /** Those of the bank's that one of {@link #namesWithPayments} lists. */
    Collection<Long> paymentsIn(String name, String bank) {
        if (name.startsWith(Names.CLOSE)) {
            return closeOf(nightOf(name), bank).map(Close::payments).orElse(ImmutableSet.of());
        }
        return valueOf(name)
                .flatMap(value -> Unpadded.parse(value.getNightRemoval().getPayload(), Request.getDefaultInstance()))
                .stream()
                .flatMap(request -> request.getRemoveNight().getSettledList().stream())
                .filter(settled -> settled.getBank().equals(bank))
                .flatMap(settled -> settled.getPaymentsList().stream())
                .toList();
    }

    private Optional<Proposal> valueOf(String name) {
        return register.apply(name)
                .join()
                .flatMap(decision -> Unpadded.parse(decision.getProposal(), Proposal.getDefaultInstance()));
    }

    void requireCaughtUp() {
        var unused = register.apply(Names.NIGHT_REMOVAL).join();
    }

    boolean isRemoved(String night) {
        return register.apply(Names.NIGHT_REMOVAL + night).join().isPresent();
    }

    /** Also one that is removed, for as long as a job or a lost output needs it. */
    boolean hasDataset(String night) {
        return hasDatasetUnder.apply(Nights.rootOf(night)).join();
    }
}
