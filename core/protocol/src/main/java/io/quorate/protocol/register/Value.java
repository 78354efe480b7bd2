package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Proposal;
import java.util.Optional;

/** An encoded proposal, and the digest by which votes name it. */
record Value(ByteString bytes, ByteString digest) {

    static Optional<Value> parse(String name, ByteString bytes) {
        if (bytes.size() > Limits.MAX_PROPOSAL_BYTES) {
            return Optional.empty();
        }
        return Unpadded.parse(bytes, Proposal.getDefaultInstance())
                .filter(proposal -> proposal.getName().equals(name))
                .map(proposal -> new Value(bytes, Digests.sha256(bytes)));
    }

    /** Parsed at each call: as objects, a liar's value can take twenty times the room that its bytes are allowed. */
    Proposal proposal() {
        return Unpadded.parse(bytes, Proposal.getDefaultInstance()).orElseThrow();
    }
}
