package io.quorate.transport;

import io.grpc.util.AdvancedTlsX509KeyManager;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;

/** What both ends of every connection must agree on. */
public final class Transport {
    /** The largest values, such as a receipt with thousands of parts, take a few MB. */
    public static final int MAX_MESSAGE_BYTES = 8 << 20;

    // Twice what a 200 Mbit/s link with an 80 ms round trip holds. Fixing the window also turns off
    // gRPC's probing for one, whose pings would outweigh the heartbeats on an idle link.
    static final int WINDOW_BYTES = 4 << 20;

    private Transport() {}

    static KeyManager keyManager(Identity identity) {
        AdvancedTlsX509KeyManager manager = new AdvancedTlsX509KeyManager();
        X509Certificate[] chain = {Certificates.parse(identity.member().certificate())};
        manager.updateIdentityCredentials(chain, identity.tlsKey());
        return manager;
    }
}
