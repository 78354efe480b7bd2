package io.quorate.protocol.model;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What clients and sites must compute alike for a request that takes effect only on a condition: that it came in time, or that no
 * new job reads its dataset. Each such question has a name of its own in the register. docs/internals/register.md has the rules.
 */
public final class Expiries {
    /** The checksum of the readers of a dataset that no job has read. */
    public static final ByteString NO_READERS = ByteString.copyFrom(new byte[Digests.BYTES]);

    private Expiries() {}

    /** The register's name under which the sites decide whether the request's condition is met. */
    public static String nameOf(RemoveDataset request) {
        return Names.EXPIRY
                + Digests.hex(new Hasher("quorate expiry")
                        .add(request.getName())
                        .add(request.getCondition().getReadersChecksum())
                        .add(request.getCondition().getNonce())
                        .finish());
    }

    /** The register's name under which the sites decide whether a request with moments came in time. */
    public static String nameOf(Signed request) {
        return Names.EXPIRY
                + Digests.hex(new Hasher("quorate timeliness")
                        .add(request.getSigner())
                        .add(request.getPayload())
                        .finish());
    }

    /**
     * Adds the job to the checksum of each dataset that it reads. The order of jobs plays no part, since each site learns of
     * them in its own.
     */
    public static void addReader(SubmitJob job, Map<String, ByteString> checksumsByDataset) {
        ByteString reader = new Hasher("quorate reader").add(job.getId()).finish();
        Set.copyOf(JobInputs.names(job.getSpecification()))
                .forEach(dataset -> checksumsByDataset.merge(dataset, reader, Expiries::sum));
    }

    private static ByteString sum(ByteString first, ByteString second) {
        return ByteString.copyFrom(Hashing.combineUnordered(
                        List.of(HashCode.fromBytes(first.toByteArray()), HashCode.fromBytes(second.toByteArray())))
                .asBytes());
    }
}
