package io.quorate.transport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Names;

/**
 * The public half of a site's or a client's {@link Identity}.
 *
 * @param signingKey its Ed25519 public key
 * @param certificate its self-signed TLS certificate, in DER
 */
public record Member(String name, ByteString signingKey, ByteString certificate) {
    public Member {
        checkArgument(Names.isValid(name), "'%s' is not a name: use %s", name, Names.RULE);
    }

    /** The lines of this member's table in the federation's file. */
    public String toToml() {
        return "signing_key = \"" + Base64Text.of(signingKey) + "\"\n" + "certificate = \"" + Base64Text.of(certificate)
                + "\"\n";
    }
}
