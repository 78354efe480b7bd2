package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.wire.Resend;
import io.quorate.protocol.wire.VotingMessage;
import java.util.SortedMap;
import java.util.TreeMap;

/** Makes up for lost and withheld messages about one stripe. While nothing is missing it sends nothing. */
final class Exchange {
    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final Lineup lineup;
    private final Announcer announcer;
    private final SortedMap<String, PeerStream> streams = new TreeMap<>();

    Exchange(Context context, BoundJob job, JobClock clock, Tally tally, Lineup lineup, Announcer announcer) {
        this.context = context;
        this.job = job;
        this.tally = tally;
        this.lineup = lineup;
        this.announcer = announcer;
        context.peers().forEach(peer -> streams.put(peer, new PeerStream(clock, tally)));
    }

    void received(String from, VotingMessage message) {
        streams.get(from).received(message);
    }

    void answer(String peer, Resend request, StatementBook statements) {
        if (streams.get(peer).mayAnswer()) {
            int sequence = announcer.announced().getMessages();
            new Resender(context, job, tally)
                    .answer(request, lineup.disputesOf(context.self()), statements)
                    .forEach(page -> announcer.send(peer, page.setSequence(sequence)));
        }
    }

    void askForWhatIsMissing(Presence presence) {
        streams.forEach((peer, stream) -> {
            if (presence.isSilent(peer)) {
                stream.wasSilent();
            } else {
                stream.check(lineup.claimOf(peer), announcer.announced().getCertified())
                        .ifPresent(resend ->
                                announcer.send(peer, VotingMessage.newBuilder().setResend(resend)));
            }
        });
    }
}
