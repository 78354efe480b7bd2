package io.quorate.protocol.model;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;

/**
 * The sites of an epoch that has ended. Their keys count only for what that epoch bound, which is listed in full.
 *
 * @param retiredKeys those that sites replaced during the epoch
 * @param decided the SHA-256 of every value that the epoch bound before its handover, in order
 * @param handover the SHA-256 of the value that ended it
 */
public record PastEpoch(
        int faults,
        ImmutableSortedMap<String, ByteString> siteKeys,
        ImmutableListMultimap<String, ByteString> retiredKeys,
        ImmutableSet<ByteString> decided,
        ByteString handover) {

    public boolean hasBound(ByteString valueSha256) {
        return decided.contains(valueSha256) || handover.equals(valueSha256);
    }
}
