package io.quorate.faults.coordinator;

import com.google.protobuf.Message;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.ResultStatement;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A lazy site: computes nothing, and passes off its peers' pledges, votes and statements as its own. */
final class Echo implements Deceit {
    private final Plot plot;
    private final List<EngineCommand> shirked = new ArrayList<>();
    private final List<VotingMessage.Builder> echoes = new ArrayList<>();

    /** Two echoing sites would otherwise answer each other for ever. */
    private final Set<Message> echoed = new HashSet<>();

    Echo(Plot plot) {
        this.plot = plot;
    }

    @Override
    public Optional<Event> admit(Event event) {
        if (event instanceof Event.FromPeer fromPeer && fromPeer.message().hasVoting()) {
            copy(fromPeer.from(), fromPeer.message().getVoting());
        }
        return Optional.of(event);
    }

    @Override
    public void distort(Effects effects, long nowMillis) {
        effects.engine().stream().filter(EngineCommand::hasRunTasks).forEach(shirked::add);
        effects.engine().removeIf(EngineCommand::hasRunTasks);
        echoes.forEach(echo -> plot.sendToVictims(effects, Plot.wrap(echo)));
        echoes.clear();
    }

    @Override
    public void end(Effects effects, long nowMillis) {
        shirked.stream()
                .filter(command -> KnownJob.running(command.getRunTasks().getJobId(), plot.core())
                        .isPresent())
                .forEach(effects.engine()::add);
    }

    private void copy(String from, VotingMessage message) {
        VotingMessage.Builder echo = plot.about(message.getJobId()).setStripe(message.getStripe());
        message.getBatchesList().stream()
                .flatMap(batch -> plot.open(batch, VoteBatch.getDefaultInstance()).stream())
                .map(plot::sign)
                .filter(echoed::add)
                .forEach(echo::addBatches);
        plot.open(message.getResultStatement(), ResultStatement.getDefaultInstance())
                .map(plot::sign)
                .filter(echoed::add)
                .ifPresent(echo::setResultStatement);
        if (message.hasCounters()) {
            echo.setCounters(message.getCounters());
        }
        if (message.hasPledges() && echoed.add(message.getPledges())) {
            echo.setPledges(message.getPledges());
        }
        if (message.hasConfirmations() && echoed.add(message.getConfirmations())) {
            echo.setConfirmations(message.getConfirmations());
        }
        if (echo.hasPledges() || echo.hasConfirmations() || echo.getBatchesCount() > 0 || echo.hasResultStatement()) {
            echoes.add(echo.addAllReveals(message.getRevealsList()));
            plot.note("signed what " + from + " said on job " + message.getJobId() + " as its own");
        }
    }
}
