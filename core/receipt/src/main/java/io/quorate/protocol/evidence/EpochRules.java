package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.opened;
import static io.quorate.protocol.evidence.Flaw.require;

import com.google.protobuf.Message;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Closing;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What it takes to bind the names by which the verifier's epoch ends. */
record EpochRules(SignatureVerifier verifier, Function<String, Optional<Proposal>> decided) {

    /** The plan itself is not judged again, since a correct site is among those that have signed for it under this name. */
    Validity check(Proposal proposal) throws Flaw {
        int attempt = opened(
                Names.attemptIn(proposal.getName(), next()).filter(number -> number > 0 || proposal.hasEpoch()),
                "the value belongs to a name of the next handover");
        if (attempt > 0) {
            String before = Names.ofAttempt(next(), attempt - 1);
            Optional<Proposal> earlier = decided.apply(before);
            if (earlier.isEmpty()) {
                return new Validity.Needs(before);
            }
            require(!earlier.get().hasHandover(), "the epoch has ended");
        }
        if (proposal.hasEpoch()) {
            PlanApproval.Builder approval = PlanApproval.newBuilder().setName(proposal.getName());
            if (proposal.getEpoch().hasPlan()) {
                approval.setPlan(proposal.getEpoch().getPlan());
            }
            requireQuorum(proposal.getEpoch().getApprovalsList(), approval.build());
        } else if (proposal.hasHandover()) {
            Closing closing = proposal.getHandover().getClosing();
            require(
                    closing.getAttempt() == attempt && closing.getPlan().getEpoch() == next(),
                    "the statements are of another attempt");
            requireQuorum(proposal.getHandover().getStatementsList(), closing);
        }
        return new Validity.Valid();
    }

    private void requireQuorum(List<Signed> signatures, Message payload) throws Flaw {
        SiteStatements.requireDistinctSigners(signatures);
        for (Signed signed : signatures) {
            require(
                    verifier.openFromSite(signed, payload.getDefaultInstanceForType())
                            .equals(Optional.of(payload)),
                    "%s is no site, or has signed something else",
                    signed.getSigner());
        }
        int quorum = verifier.federation().quorum();
        require(signatures.size() >= quorum, "%s site(s) have signed, and it takes %s", signatures.size(), quorum);
    }

    private int next() {
        return verifier.federation().epoch() + 1;
    }
}
