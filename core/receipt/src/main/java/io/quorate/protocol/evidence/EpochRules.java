package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.opened;
import static io.quorate.protocol.evidence.Flaw.require;

import com.google.protobuf.Message;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Closing;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Signed;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** What it takes to bind the names by which the verifier's epoch ends. */
record EpochRules(SignatureVerifier verifier, Function<String, Optional<Proposal>> decided) {

    /** The plan itself is not judged again, since a correct site is among those that approve it. */
    Validity checkChange(Proposal proposal) throws Flaw {
        EpochPlan plan = proposal.getEpoch().getPlan();
        require(
                plan.getEpoch() == next() && proposal.getName().equals(Names.ofAttempt(next(), 0)),
                "the plan is not for the next epoch");
        requireQuorum(proposal.getEpoch().getApprovalsList(), plan);
        return new Validity.Valid();
    }

    Validity checkAttempt(Proposal proposal) throws Flaw {
        int attempt = opened(
                Names.attemptIn(proposal.getName(), next()).filter(number -> number > 0),
                "the value belongs to a name of the next handover");
        for (int earlier : List.of(0, attempt - 1)) {
            if (decided.apply(Names.ofAttempt(next(), earlier)).isEmpty()) {
                return new Validity.Needs(Names.ofAttempt(next(), earlier));
            }
        }
        require(!valueOf(attempt - 1).hasHandover(), "the epoch has ended");
        if (proposal.hasHandover()) {
            Closing closing = proposal.getHandover().getClosing();
            require(
                    closing.getAttempt() == attempt
                            && closing.getPlan().equals(valueOf(0).getEpoch().getPlan()),
                    "the statements are of another attempt, or of another plan");
            requireQuorum(proposal.getHandover().getStatementsList(), closing);
        }
        return new Validity.Valid();
    }

    private Proposal valueOf(int attempt) {
        return decided.apply(Names.ofAttempt(next(), attempt)).orElseThrow();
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
