package io.quorate.protocol.model;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.ByteString;

/**
 * Signing keys that sites have replaced. Any of them may have been stolen, so they count only for what was
 * decided before, which is listed in full. A thief can sign those values again, and nothing else.
 *
 * @param bySite each site's former public keys, oldest first
 * @param decided the SHA-256 of every value that the register had bound at the last replacement
 */
public record RetiredKeys(ImmutableListMultimap<String, ByteString> bySite, ImmutableSet<ByteString> decided) {
    public static final RetiredKeys NONE = new RetiredKeys(ImmutableListMultimap.of(), ImmutableSet.of());
}
