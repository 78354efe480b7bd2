package io.quorate.protocol.core;

import com.google.common.primitives.Ints;
import io.quorate.protocol.wire.HeartbeatOrBuilder;
import io.quorate.protocol.wire.PeerMessage;
import java.util.zip.CRC32C;

/** What the two ends of a link compare, to see whether all has arrived. They find accidents, and prove nothing. */
public final class Checksums {
    private Checksums() {}

    /** These are added up, so the order of arrival does not matter. Transfers have their own retries, and count as 0. */
    public static int of(PeerMessage message) {
        if (!message.hasVoting() && !message.hasRegister()) {
            return 0;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(message.toByteArray());
        return (int) checksum.getValue();
    }

    /** These are chained, since a claim or a deferral replaces the one before it. */
    public static int after(int before, HeartbeatOrBuilder heartbeat) {
        if (heartbeat.getJobsCount() == 0 && heartbeat.getDeferralsCount() == 0) {
            return before;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(Ints.toByteArray(before));
        heartbeat.getJobsList().forEach(claim -> checksum.update(claim.toByteArray()));
        heartbeat.getDeferralsList().forEach(deferral -> checksum.update(deferral.toByteArray()));
        return (int) checksum.getValue();
    }
}
