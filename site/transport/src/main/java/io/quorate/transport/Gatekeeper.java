package io.quorate.transport;

import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Levels;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.EpochServiceGrpc;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.util.Optional;
import java.util.Set;

/** Names each call's {@link Caller}. Sites may use the peers' service and list seals, and clients what their roles allow. */
final class Gatekeeper implements ServerInterceptor {
    /** Sites count each other's sealed files, and ask about a plan, as a client does. */
    private static final Set<String> FOR_BOTH = Set.of(
            BankServiceGrpc.getListNightsMethod().getFullMethodName(),
            BankServiceGrpc.getListSealsMethod().getFullMethodName(),
            EpochServiceGrpc.getShowPlanMethod().getFullMethodName());

    private final Members members;

    Gatekeeper(Members members) {
        this.members = members;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        boolean forSites =
                PeerServiceGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName());
        Caller.Kind admitted = forSites ? Caller.Kind.SITE : Caller.Kind.CLIENT;
        boolean forBoth = FOR_BOTH.contains(call.getMethodDescriptor().getFullMethodName());
        Optional<Caller> caller =
                members.identify(call.getAttributes()).filter(known -> forBoth || known.kind() == admitted);
        // Read once, so that a role and its folders are of the same file.
        FederationFile file = members.file();
        Status verdict = caller.isEmpty()
                ? Status.PERMISSION_DENIED.withDescription(
                        "not authorised: this call is for the federation's " + (forSites ? "sites" : "clients"))
                : judge(file, caller.get(), call.getMethodDescriptor(), headers);
        if (!verdict.isOk()) {
            call.close(verdict, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        ClientRole role = file.federation().roleOf(caller.get().name());
        Context context = Context.current().withValues(Caller.KEY, caller.get(), Caller.ROLE, role);
        ServerCall.Listener<Q> handler = Contexts.interceptCall(context, call, headers, next);
        if (BankCloses.isLetInto(role, call.getMethodDescriptor())) {
            BankCloses own = new BankCloses(file.bankOf(caller.get().name()).orElseThrow());
            return new ScreenedRequests<>(call, handler, own::judge);
        }
        return role.isConfined() && CallRule.of(call.getMethodDescriptor()).role() == ClientRole.CONFINED
                ? new ScreenedRequests<>(call, handler, confinement(file, caller.get())::judge)
                : handler;
    }

    private static Confinement confinement(FederationFile file, Caller client) {
        return new Confinement(client.name(), file.foldersOf(client.name()));
    }

    private static Status judge(FederationFile file, Caller caller, MethodDescriptor<?, ?> method, Metadata headers) {
        Optional<String> otherLevel = Versions.objectionTo(caller.name(), headers, Levels.CURRENT);
        if (otherLevel.isPresent()) {
            return Status.UNIMPLEMENTED.withDescription(otherLevel.get());
        }
        ClientRole needed = CallRule.of(method).role();
        ClientRole role = file.federation().roleOf(caller.name());
        if (caller.kind() == Caller.Kind.SITE || role.includes(needed) || BankCloses.isLetInto(role, method)) {
            return Status.OK;
        }
        return role == ClientRole.CONFINED
                ? confinement(file, caller).refusal()
                : Status.PERMISSION_DENIED.withDescription(role.refusal(caller.name(), needed));
    }
}
