package io.quorate.coordinator;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.site.SiteCore;
import io.quorate.store.Store;
import io.quorate.transport.wire.BankServiceGrpc.BankServiceImplBase;
import java.io.IOException;

/**
 * Where the lab injects faults, found by {@link java.util.ServiceLoader}. A production classpath
 * has no implementation. Its methods are called on the core thread, or before it starts.
 */
public interface CoordinatorHook {
    /** The result sees every event and effect, may change them, and can sign as the site. */
    default SiteCore wrap(SiteCore core, Context context) {
        return core;
    }

    /** The result answers the banks in the desk's place. */
    default BankServiceImplBase wrap(BankServiceImplBase desk, Store store, Signer signer) {
        return desk;
    }

    /** Throws to fail the write, as a full disk would. */
    default void beforeJournalWrite() throws IOException {}
}
