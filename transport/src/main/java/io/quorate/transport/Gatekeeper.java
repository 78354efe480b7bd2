package io.quorate.transport;

import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.security.cert.CertificateEncodingException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Names each call's {@link Caller}. Sites may use the peers' service only, and clients all the others. */
final class Gatekeeper implements ServerInterceptor {
    private final Map<ByteString, Caller> byCertificate = new HashMap<>();

    Gatekeeper(FederationFile file) {
        file.sites()
                .forEach(site ->
                        byCertificate.put(site.member().certificate(), new Caller(site.name(), Caller.Kind.SITE)));
        file.clients()
                .forEach(client ->
                        byCertificate.put(client.certificate(), new Caller(client.name(), Caller.Kind.CLIENT)));
    }

    Set<ByteString> certificates() {
        return byCertificate.keySet();
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        boolean forSites =
                PeerServiceGrpc.SERVICE_NAME.equals(call.getMethodDescriptor().getServiceName());
        Caller.Kind admitted = forSites ? Caller.Kind.SITE : Caller.Kind.CLIENT;
        Optional<Caller> caller = identify(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION))
                .filter(known -> known.kind() == admitted);
        if (caller.isEmpty()) {
            String reason = "not authorised: this call is for the federation's " + (forSites ? "sites" : "clients");
            call.close(Status.PERMISSION_DENIED.withDescription(reason), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return Contexts.interceptCall(Context.current().withValue(Caller.KEY, caller.get()), call, headers, next);
    }

    private Optional<Caller> identify(SSLSession session) {
        try {
            return Optional.ofNullable(
                    byCertificate.get(ByteString.copyFrom(session.getPeerCertificates()[0].getEncoded())));
        } catch (SSLPeerUnverifiedException | CertificateEncodingException unproved) {
            return Optional.empty();
        }
    }
}
