package io.quorate.coordinator.delivery;

import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Proposal;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What the register says of nights. Each question blocks, and throws while the site is catching up. */
public record NightNames(
        Function<String, CompletableFuture<Optional<Decision>>> register,
        Function<String, CompletableFuture<Boolean>> hasDatasetUnder) {

    Optional<Close> closeOf(String night, String bank) {
        return register.apply(Nights.closeOf(night, bank))
                .join()
                .flatMap(decision -> Unpadded.parse(decision.getProposal(), Proposal.getDefaultInstance()))
                .flatMap(value -> Close.read(value.getClose().getRequest()));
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
