package io.quorate.faults.coordinator;

import io.quorate.coordinator.CoordinatorHook;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Node;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.site.SiteCore;
import io.quorate.store.Store;
import io.quorate.transport.wire.BankServiceGrpc.BankServiceImplBase;
import java.io.IOException;
import java.util.Optional;

/** The faults of a coordinator. */
public final class CoordinatorFaults implements CoordinatorHook {
    private final Optional<Node> node = Node.ofThisProcess();

    @Override
    public SiteCore wrap(SiteCore core, Context context) {
        return node.<SiteCore>map(self -> new Liar(core, context, self)).orElse(core);
    }

    @Override
    public BankServiceImplBase wrap(BankServiceImplBase desk, Store store, Signer signer) {
        return node.<BankServiceImplBase>map(self -> new FalseSeals(desk, store, signer, self))
                .orElse(desk);
    }

    @Override
    public void beforeJournalWrite() throws IOException {
        if (node.isPresent()) {
            node.get().failIfFull(Fault.Disk.JOURNAL);
        }
    }
}
