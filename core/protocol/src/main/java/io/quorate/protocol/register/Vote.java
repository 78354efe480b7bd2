package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.model.Signer;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Prevote;
import io.quorate.protocol.wire.Signed;
import java.util.Optional;

/** A prevote or precommit whose signature has been checked. */
record Vote(Step step, String name, int round, ByteString digest, long serial, Signed signed) {
    enum Step {
        PREVOTE,
        PRECOMMIT
    }

    /** The digest in a vote for no value. */
    static final ByteString NIL = ByteString.EMPTY;

    /** The name in a vote that is signed only to show its serial. */
    static final String NO_NAME = "";

    /** Out of reach of correct sites, and far enough from overflow to add to. */
    private static final int MAX_ROUND = 1 << 30;

    static Optional<Vote> open(SignatureVerifier verifier, Step step, Signed signed) {
        Optional<Vote> vote = switch (step) {
            case PREVOTE ->
                verifier.openFromSite(signed, Prevote.getDefaultInstance())
                        .filter(it -> it.getEpoch() == verifier.federation().epoch())
                        .map(it -> new Vote(
                                step, it.getName(), it.getRound(), it.getProposalSha256(), it.getSerial(), signed));
            case PRECOMMIT ->
                verifier.openFromSite(signed, Precommit.getDefaultInstance())
                        .filter(it -> it.getEpoch() == verifier.federation().epoch())
                        .map(it -> new Vote(
                                step, it.getName(), it.getRound(), it.getProposalSha256(), it.getSerial(), signed));
        };
        return vote.filter(Vote::isWellFormed);
    }

    static Optional<Vote> openEither(SignatureVerifier verifier, Signed signed) {
        return open(verifier, Step.PREVOTE, signed).or(() -> open(verifier, Step.PRECOMMIT, signed));
    }

    static Vote sign(Signer signer, int epoch, Step step, String name, int round, ByteString digest, long serial) {
        Message payload = switch (step) {
            case PREVOTE ->
                Prevote.newBuilder()
                        .setName(name)
                        .setRound(round)
                        .setProposalSha256(digest)
                        .setSerial(serial)
                        .setEpoch(epoch)
                        .build();
            case PRECOMMIT ->
                Precommit.newBuilder()
                        .setName(name)
                        .setRound(round)
                        .setProposalSha256(digest)
                        .setSerial(serial)
                        .setEpoch(epoch)
                        .build();
        };
        return new Vote(step, name, round, digest, serial, signer.sign(payload));
    }

    String site() {
        return signed.getSigner();
    }

    boolean isNil() {
        return digest.isEmpty();
    }

    /** Votes are stored and handed on, so none may be larger than it needs to be. */
    private boolean isWellFormed() {
        return round >= 0
                && round <= MAX_ROUND
                && serial >= 0
                && (isNil() || digest.size() == Digests.BYTES)
                && (Names.isBindable(name) || name.equals(NO_NAME))
                && signed.getUnknownFields().getSerializedSize() == 0;
    }
}
