package io.quorate.coordinator.delivery;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.quorate.coordinator.store.Statuses;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.Caller;
import io.quorate.transport.FederationFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What the calls of banks have in common. */
final class BankCalls {
    interface Work<T> {
        T run() throws IOException;
    }

    private BankCalls() {}

    /** Works on the handler's own thread, so that the call holds its place for as long as it costs anything. */
    static <T> void answer(StreamObserver<T> reply, Work<T> work) {
        // A client that has its answer from other sites hangs up; without a handler, gRPC would throw.
        ((ServerCallStreamObserver<T>) reply).setOnCancelHandler(() -> {});
        T value;
        try {
            value = work.run();
        } catch (IOException | RuntimeException failure) {
            reply.onError(Statuses.of(failure));
            return;
        }
        reply.onNext(value);
        reply.onCompleted();
    }

    /** The seal, if the caller is its bank, or may pass on any bank's files. Its signature is not checked. */
    static BankSeal sealOfCaller(FederationFile file, Signed signed) {
        BankSeal seal = BankSeal.read(signed).orElseThrow(() -> Statuses.invalid("the seal is malformed"));
        if (!file.federation().roleOf(Caller.current().name()).includes(ClientRole.SUBMIT)) {
            requireBank(file, Caller.current().name(), seal.content().getBank());
        }
        return seal;
    }

    /** The same for several, none of which has a bearing on another. */
    static List<BankSeal> batchOfCaller(FederationFile file, List<Signed> batch) {
        if (batch.isEmpty() || batch.size() > BankSeal.MAX_BATCH) {
            throw Statuses.invalid("a call takes 1 to " + BankSeal.MAX_BATCH + " seals");
        }
        List<BankSeal> seals =
                batch.stream().map(signed -> sealOfCaller(file, signed)).toList();
        FileSeal first = seals.get(0).content();
        Set<String> names = new HashSet<>();
        Set<Long> payments = new HashSet<>();
        for (BankSeal seal : seals) {
            if (!seal.content().getBank().equals(first.getBank())
                    || !seal.content().getNight().equals(first.getNight())
                    || !names.add(seal.content().getName())
                    || !seal.payments().map(payments::add).orElse(true)) {
                throw Statuses.invalid(
                        "the files of one call must be of one bank and night, and differ in name and bytes");
            }
        }
        return seals;
    }

    static void requireBank(FederationFile file, String client, String bank) {
        if (!file.bankOf(client).equals(Optional.of(bank))) {
            throw denied("client " + client + " may not deliver as bank " + bank);
        }
    }

    static StatusRuntimeException denied(String reason) {
        return Status.PERMISSION_DENIED
                .withDescription("not authorised: " + reason)
                .asRuntimeException();
    }

    /** For what the client mends by starting the file again, or by waiting. */
    static StatusRuntimeException notYet(String reason) {
        return Status.UNAVAILABLE.withDescription(reason).asRuntimeException();
    }
}
