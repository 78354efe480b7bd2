package io.quorate.transport;

import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import java.security.cert.CertificateEncodingException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Tells who is at the other end of a connection. The name comes from the federation's file, never the certificate. */
final class Members {
    private final Federation federation;
    private final Map<ByteString, Caller> byCertificate = new HashMap<>();

    Members(FederationFile file) {
        federation = file.federation();
        for (SiteEntry site : file.sites()) {
            byCertificate.put(site.member().certificate(), new Caller(site.name(), Caller.Kind.SITE));
        }
        for (Member client : file.clients()) {
            byCertificate.put(client.certificate(), new Caller(client.name(), Caller.Kind.CLIENT));
        }
    }

    Set<ByteString> certificates() {
        return byCertificate.keySet();
    }

    Optional<Caller> identify(Attributes transport) {
        SSLSession session = transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
        try {
            return Optional.ofNullable(
                    byCertificate.get(ByteString.copyFrom(session.getPeerCertificates()[0].getEncoded())));
        } catch (SSLPeerUnverifiedException | CertificateEncodingException unproved) {
            return Optional.empty();
        }
    }

    ClientRole roleOf(Caller client) {
        return federation.roleOf(client.name());
    }
}
