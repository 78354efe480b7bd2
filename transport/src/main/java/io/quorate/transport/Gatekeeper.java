package io.quorate.transport;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.security.cert.CertificateEncodingException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Names each call's {@link Caller}. Sites may use the peers' service only, and clients what their roles allow. */
final class Gatekeeper implements ServerInterceptor {
    /** A call that is not listed takes the highest role. What may be offered is judged with the value's evidence. */
    private static final Map<String, ClientRole> ROLES = Map.ofEntries(
            Map.entry("Lookup", ClientRole.READ),
            Map.entry("List", ClientRole.READ),
            Map.entry("DescribeJob", ClientRole.READ),
            Map.entry("DescribeSite", ClientRole.READ),
            Map.entry("Examine", ClientRole.READ),
            Map.entry("Download", ClientRole.READ),
            Map.entry("Offer", ClientRole.SUBMIT),
            Map.entry("MissingBlobs", ClientRole.SUBMIT),
            Map.entry("MissingFiles", ClientRole.SUBMIT),
            Map.entry("Upload", ClientRole.SUBMIT),
            Map.entry("Survey", ClientRole.SUBMIT));

    private final Federation federation;
    private final Map<ByteString, Caller> byCertificate = new HashMap<>();

    Gatekeeper(FederationFile file) {
        federation = file.federation();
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
        Status verdict = caller.isEmpty()
                ? Status.PERMISSION_DENIED.withDescription(
                        "not authorised: this call is for the federation's " + (forSites ? "sites" : "clients"))
                : judge(caller.get(), call.getMethodDescriptor(), headers);
        if (!verdict.isOk()) {
            call.close(verdict, new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return Contexts.interceptCall(Context.current().withValue(Caller.KEY, caller.get()), call, headers, next);
    }

    private Status judge(Caller caller, MethodDescriptor<?, ?> method, Metadata headers) {
        Integer version = Ints.tryParse(Objects.toString(headers.get(Versions.HEADER), ""));
        if (version == null || version != Versions.PROTOCOL) {
            return Status.UNIMPLEMENTED.withDescription("this site (release " + Versions.release()
                    + ") speaks version " + Versions.PROTOCOL + " of the protocol, and " + caller.name() + " speaks "
                    + Objects.toString(version, "an older one") + "; install the same release at both");
        }
        ClientRole needed = ROLES.getOrDefault(method.getBareMethodName(), ClientRole.OPERATE);
        ClientRole role = federation.roleOf(caller.name());
        return caller.kind() == Caller.Kind.SITE || role.includes(needed)
                ? Status.OK
                : Status.PERMISSION_DENIED.withDescription(role.refusal(caller.name(), needed));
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
