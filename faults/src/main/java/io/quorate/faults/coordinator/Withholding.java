package io.quorate.faults.coordinator;

import io.quorate.faults.control.Fault.Withheld;
import io.quorate.faults.control.Spelling;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.wire.VotingMessage;

/** Empties its messages and still sends them, so that no gap in their numbers gives it away. */
record Withholding(Plot plot) implements Deceit {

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
        if (message.getBatchesCount() + message.getDisputedCount() > 0 && withholds(Withheld.VOTES, whose)) {
            rest.clearBatches().clearDisputed();
        }
        if (message.getRevealsCount() > 0 && withholds(Withheld.REVEALS, whose)) {
            rest.clearReveals();
        }
        if ((message.hasResultStatement() || message.hasFailureStatement()) && withholds(Withheld.STATEMENTS, whose)) {
            rest.clearResultStatement().clearFailureStatement().clearCertificate();
        }
        return rest;
    }

    private boolean withholds(Withheld kind, String whose) {
        boolean ordered = plot.lie().withheld().contains(kind);
        if (ordered) {
            plot.note("withheld " + Spelling.of(kind) + " " + whose);
        }
        return ordered;
    }
}
