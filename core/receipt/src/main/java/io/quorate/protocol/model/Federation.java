package io.quorate.protocol.model;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.util.Collections;

/**
 * Who takes part, and the thresholds that follow.
 *
 * @param id random, and part of every signature, so that none is valid in another federation
 * @param faults f, the number of sites that may fail in any way
 * @param siteKeys each site's public signing key
 * @param clientKeys each client's public signing key, those of revoked clients too
 * @param past the epochs before the present one, from the first
 */
public record Federation(
        ByteString id,
        int faults,
        ImmutableSortedMap<String, ByteString> siteKeys,
        ImmutableSortedMap<String, ByteString> clientKeys,
        ImmutableSortedMap<String, ClientRole> clientRoles,
        RetiredKeys retired,
        ImmutableList<PastEpoch> past) {

    /** Far more than any federation has. It bounds the lists with an entry for each site that a peer can send. */
    public static final int MAX_SITES = 128;

    /** One whose clients may all do everything, and whose sites have their first keys. */
    public Federation(
            ByteString id,
            int faults,
            ImmutableSortedMap<String, ByteString> siteKeys,
            ImmutableSortedMap<String, ByteString> clientKeys) {
        this(
                id,
                faults,
                siteKeys,
                clientKeys,
                ImmutableSortedMap.copyOfSorted(Maps.transformValues(clientKeys, key -> ClientRole.OPERATE)),
                RetiredKeys.NONE);
    }

    /** One in its first epoch. */
    public Federation(
            ByteString id,
            int faults,
            ImmutableSortedMap<String, ByteString> siteKeys,
            ImmutableSortedMap<String, ByteString> clientKeys,
            ImmutableSortedMap<String, ClientRole> clientRoles,
            RetiredKeys retired) {
        this(id, faults, siteKeys, clientKeys, clientRoles, retired, ImmutableList.of());
    }

    public Federation {
        checkArgument(faults >= 0, "the number of faults cannot be negative");
        checkArgument(siteKeys.size() <= MAX_SITES, "a federation has at most %s sites", MAX_SITES);
        checkArgument(
                siteKeys.size() >= 3 * faults + 1,
                "tolerating %s faulty site(s) takes at least %s sites (3f+1), not %s: with fewer, two groups of sites"
                        + " could bind one job ID to different results. Add sites or lower f",
                faults,
                3 * faults + 1,
                siteKeys.size());
        checkArgument(
                Collections.disjoint(siteKeys.keySet(), clientKeys.keySet()),
                "a site and a client have the same name; rename one");
    }

    /** How often the sites or f have changed. */
    public int epoch() {
        return past.size();
    }

    /** The epoch that has bound the value with this SHA-256, or else the present one. */
    public int epochOf(ByteString valueSha256) {
        int epoch = 0;
        while (epoch < epoch() && !past.get(epoch).hasBound(valueSha256)) {
            epoch++;
        }
        return epoch;
    }

    /** As it was at the end of that epoch, but with the present clients. */
    public Federation asOf(int epoch) {
        if (epoch == epoch()) {
            return this;
        }
        PastEpoch then = past.get(epoch);
        return new Federation(
                id,
                then.faults(),
                then.siteKeys(),
                clientKeys,
                clientRoles,
                new RetiredKeys(then.retiredKeys(), then.decided()),
                past.subList(0, epoch));
    }

    public boolean hasHadSite(String name) {
        return siteKeys.containsKey(name)
                || past.stream().anyMatch(then -> then.siteKeys().containsKey(name));
    }

    /** It grows with each key that is replaced, and with each epoch. */
    public int changesOfKeys() {
        return retired.bySite().size()
                + past.stream().mapToInt(then -> then.retiredKeys().size() + 1).sum();
    }

    /** In order of name. */
    public ImmutableList<String> sites() {
        return siteKeys.keySet().asList();
    }

    public ClientRole roleOf(String client) {
        return clientRoles.getOrDefault(client, ClientRole.REVOKED);
    }

    public int size() {
        return siteKeys.size();
    }

    /** f+1: so many sites include a correct one. */
    public int witnesses() {
        return faults + 1;
    }

    /** 2f+1: so many sites include f+1 correct ones. */
    public int correctMajority() {
        return 2 * faults + 1;
    }

    /** q = ceil((n+f+1)/2): any two groups of this size share a correct site. */
    public int quorum() {
        return (size() + faults + 2) / 2;
    }
}
