package io.quorate.faults.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.FetchedPiece;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Prevote;
import io.quorate.protocol.wire.RegisterMessage;
import io.quorate.protocol.wire.Resend;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Fills its links with messages that cost memory to keep, time to check, or bytes to answer. */
final class Flood implements Deceit {
    // A burst's megabyte of junk alone takes 42 ms of a 200 Mbit/s link.
    private static final long PERIOD_MILLIS = 40;
    private static final int JUNK_BYTES = 1 << 20;
    private static final int ROUNDS_PER_BURST = 10;

    private final Plot plot;
    private final PeerMessage junk = PeerMessage.newBuilder()
            .setCustody(CustodyMessage.newBuilder()
                    .setPiece(
                            FetchedPiece.newBuilder().setLengthBytes(JUNK_BYTES).setData(Plot.randomBytes(JUNK_BYTES))))
            .build();
    private long nextMillis;
    private int serial;

    Flood(Plot plot) {
        this.plot = plot;
    }

    @Override
    public void distort(Effects effects, long nowMillis) {
        if (nowMillis < nextMillis) {
            return;
        }
        nextMillis = nowMillis + PERIOD_MILLIS;
        List<KnownJob> jobs = plot.overheard().runningJobs();
        List<PeerMessage> burst = new ArrayList<>();
        for (int i = 0; i < ROUNDS_PER_BURST; i++) {
            serial = (serial + 1) & Integer.MAX_VALUE;
            burst.add(Plot.wrap(plot.about("flood-" + serial).addDisputed(0)));
            burst.add(prevoteOn(Names.JOB + "flood-" + serial));
            burst.add(Plot.wrap(RegisterMessage.newBuilder()
                    .setPoll(RegisterMessage.Poll.newBuilder().setNonce(serial).setMustAnswer(true))));
            if (!jobs.isEmpty()) {
                burst.addAll(messagesOn(jobs.get(serial % jobs.size())));
            }
        }
        burst.add(junk);
        burst.forEach(message -> plot.sendToVictims(effects, message));
        plot.note("flooded " + String.join(", ", plot.victims()));
    }

    private List<PeerMessage> messagesOn(KnownJob job) {
        BitSet all = new BitSet();
        all.set(0, job.tasks());
        VotingMessage.Builder resend = plot.about(job.id())
                .setResend(Resend.newBuilder()
                        .setTasks(ByteString.copyFrom(all.toByteArray()))
                        .setWithBacking(true));
        Fetch.Builder code = Fetch.newBuilder()
                .setTransfer(serial)
                .setBlob(job.specification().getCodeDigest());
        return List.of(
                Plot.wrap(plot.about(job.id()).setSequence(serial).addBatches(plot.sign(Plot.inventVotes(job)))),
                Plot.wrap(resend),
                prevoteOn(Names.OUTCOME + job.id()),
                PeerMessage.newBuilder()
                        .setCustody(CustodyMessage.newBuilder().setFetch(code))
                        .build());
    }

    private PeerMessage prevoteOn(String name) {
        Prevote vote = Prevote.newBuilder()
                .setName(name)
                .setRound(serial)
                .setProposalSha256(Plot.randomBytes(Digests.BYTES))
                .build();
        return Plot.wrap(RegisterMessage.newBuilder()
                .setStanding(RegisterMessage.Standing.newBuilder().setName(name).setPrevote(plot.sign(vote))));
    }
}
