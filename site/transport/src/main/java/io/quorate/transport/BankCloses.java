package io.quorate.transport;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.LookupRequest;
import io.quorate.transport.wire.OfferRequest;
import java.util.Optional;

/** All that a bank may do with the register: offer its own closes, look them up, and ask whether a night is removed. */
record BankCloses(String bank) {
    static boolean isLetInto(ClientRole role, MethodDescriptor<?, ?> method) {
        String name = method.getFullMethodName();
        return role == ClientRole.BANK
                && (name.equals(ClientServiceGrpc.getOfferMethod().getFullMethodName())
                        || name.equals(ClientServiceGrpc.getLookupMethod().getFullMethodName()));
    }

    Status judge(Object request) {
        String name = request instanceof OfferRequest offer
                ? offer.getProposal().getName()
                : request instanceof LookupRequest lookup ? lookup.getName() : "";
        boolean asksForRemoval = request instanceof LookupRequest && name.startsWith(Names.NIGHT_REMOVAL);
        return asksForRemoval || Nights.bankOfClose(name).equals(Optional.of(bank))
                ? Status.OK
                : Status.PERMISSION_DENIED.withDescription("not authorised: a client of bank " + bank
                        + " may only deliver, and fetch its statement with `quorate get ID DIR --only bank=" + bank
                        + "`");
    }
}
