package io.quorate.faults.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.FetchedPiece;
import io.quorate.protocol.wire.PeerMessage;

/** Sends peers a real segment, as a broken build might. It shows that a search of the tap can find one. */
record Leak(Plot plot) implements Deceit {

    @Override
    public void distort(Effects effects, long nowMillis) {
        plot.node().folder().loot().collect((jobId, bytes) -> {
            FetchedPiece.Builder piece =
                    FetchedPiece.newBuilder().setLengthBytes(bytes.length).setData(ByteString.copyFrom(bytes));
            plot.sendToVictims(
                    effects,
                    PeerMessage.newBuilder()
                            .setCustody(CustodyMessage.newBuilder().setPiece(piece))
                            .build());
            plot.note("sent " + bytes.length + " bytes of a segment of job " + jobId + " to "
                    + String.join(", ", plot.victims()));
        });
    }
}
