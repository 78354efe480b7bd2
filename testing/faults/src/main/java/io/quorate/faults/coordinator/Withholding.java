package io.quorate.faults.coordinator;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.quorate.faults.control.Fault.Withheld;
import io.quorate.faults.control.Spelling;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.VotingMessage;
import java.util.Optional;
import java.util.Set;

/** Empties its messages and still sends them, so that no gap in their numbers gives it away. */
final class Withholding implements Deceit {
    private final Plot plot;
    /** For each job, the digests of the stripes' results that the site signed for while it was still honest. */
    private final SetMultimap<String, ByteString> honestStatements = HashMultimap.create();

    private boolean hasBegun;

    Withholding(Plot plot) {
        this.plot = plot;
        this.hasBegun = plot.lie().fromStatement() == 0;
    }

    @Override
    public void distort(Effects effects, long nowMillis) {
        plot.rewriteVoting(effects, this::empty);
        effects.messages()
                .removeIf(envelope -> envelope.message().hasRegister()
                        && plot.lie().isAimedAt(envelope.to())
                        && withholds(Withheld.REGISTER, "messages from " + envelope.to()));
    }

    private VotingMessage.Builder empty(String to, VotingMessage message) {
        VotingMessage.Builder rest = message.toBuilder();
        String whose = "on job " + message.getJobId() + " from " + to;
        boolean hasLateStatement = message.hasFailureStatement()
                || message.hasCertificate()
                || (message.hasResultStatement() && !isAmongTheFirst(message.getResultStatement()));
        if ((message.hasPledges()
                        || message.hasConfirmations()
                        || message.getBatchesCount() + message.getDisputedCount() > 0)
                && withholds(Withheld.VOTES, whose)) {
            rest.clearPledges().clearConfirmations().clearBatches().clearDisputed();
        }
        if (message.getRevealsCount() > 0 && withholds(Withheld.REVEALS, whose)) {
            rest.clearReveals();
        }
        if (hasLateStatement && withholds(Withheld.STATEMENTS, whose)) {
            rest.clearResultStatement().clearCounters().clearFailureStatement().clearCertificate();
        }
        return rest;
    }

    /** Whether this statement comes before the one with which the withholding begins. */
    private boolean isAmongTheFirst(Signed signed) {
        Optional<ResultStatement> statement = plot.open(signed, ResultStatement.getDefaultInstance());
        if (statement.isEmpty()) {
            return false;
        }
        Set<ByteString> first = honestStatements.get(statement.get().getJobId());
        if (!hasBegun && first.size() < plot.lie().fromStatement() - 1) {
            first.add(statement.get().getJobResultDigest());
        }
        boolean among = first.contains(statement.get().getJobResultDigest());
        hasBegun |= !among;
        return among;
    }

    private boolean withholds(Withheld kind, String whose) {
        boolean ordered = hasBegun && plot.lie().withheld().contains(kind);
        if (ordered) {
            plot.note("withheld " + Spelling.of(kind) + " " + whose);
        }
        return ordered;
    }
}
