package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.opened;
import static io.quorate.protocol.evidence.Flaw.require;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Precommit;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks the register's proof that a name is bound. */
public final class Decisions {
    private Decisions() {}

    /**
     * The bound value, if the precommits are those of q or more distinct sites, of one round, for these
     * bytes and the name inside them. The caller must still check that this is the name it asked about.
     */
    public static Optional<Proposal> open(SignatureVerifier verifier, Decision decision) {
        try {
            return Optional.of(check(verifier, decision));
        } catch (Flaw flaw) {
            return Optional.empty();
        }
    }

    static Proposal check(SignatureVerifier verifier, Decision decision) throws Flaw {
        ByteString digest = Digests.sha256(decision.getProposal());
        SignatureVerifier notary = verifier.forValue(digest);
        int quorum = notary.federation().quorum();
        require(decision.getUnknownFields().getSerializedSize() == 0, "it has unknown fields");
        require(
                decision.getPrecommitsCount() >= quorum,
                "it has %s signature(s), and a decision takes %s",
                decision.getPrecommitsCount(),
                quorum);
        SiteStatements.requireDistinctSigners(decision.getPrecommitsList());
        List<Precommit> precommits = new ArrayList<>();
        for (Signed signed : decision.getPrecommitsList()) {
            Precommit precommit = opened(
                    notary.openFromSite(signed, Precommit.getDefaultInstance()),
                    "a signature is not that of a site of this federation");
            require(precommit.getProposalSha256().equals(digest), "site %s signed something else", signed.getSigner());
            if (precommit.getEpoch() != notary.federation().epoch()) {
                throw new Flaw(
                        "it was signed in epoch " + precommit.getEpoch()
                                + ", and the federation's file has no such decision",
                        true);
            }
            precommits.add(precommit);
        }

        // Only now, because bytes that no quorum signed can take forty times their size once they are parsed.
        Proposal proposal;
        try {
            proposal = Proposal.parseFrom(decision.getProposal());
        } catch (InvalidProtocolBufferException garbage) {
            throw new Flaw("its value cannot be read");
        }
        require(
                precommits.stream().allMatch(each -> each.getName().equals(proposal.getName())),
                "a site signed something else");
        require(
                precommits.stream().map(Precommit::getRound).distinct().count() == 1,
                "its signatures are from different rounds");
        return proposal;
    }
}
