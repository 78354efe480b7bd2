package io.quorate.client;

import io.quorate.protocol.model.Federation;
import io.quorate.protocol.wire.SiteAssignment;
import io.quorate.protocol.wire.SubmitJobOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Chooses the sites that keep a prepared job's maps. A bad choice costs time only. */
final class Assignments {
    private Assignments() {}

    /** The sites that can work share the stripes. Equals take turns, by a hash of the root. */
    static SiteAssignment first(String root, Collection<String> ready, Federation federation) {
        List<String> order = new ArrayList<>(federation.sites());
        Collections.rotate(order, Math.floorMod(root.hashCode(), order.size()));
        order.sort(Comparator.comparing(site -> !ready.contains(site)));
        int sharing = Math.max(federation.witnesses(), ready.size());
        return SiteAssignment.newBuilder()
                .addAllOrder(order)
                .setSharingSites(sharing)
                .setReadySites(sharing)
                .setOwners(federation.witnesses())
                .setKeepers(federation.witnesses())
                .build();
    }

    /** Changes only what the options name. They mean what they do for a job, but the replicas keep maps and run no job. */
    static SiteAssignment with(SiteAssignment earlier, SubmitJobOrBuilder options) {
        List<String> preferred = options.getPreferredSitesList();
        List<String> order = new ArrayList<>(earlier.getOrderList());
        order.sort(Comparator.comparing(site -> preferred.contains(site) ? preferred.indexOf(site) : preferred.size()));
        int asked = options.getSharingSites() != 0 ? options.getSharingSites() : preferred.size();
        int sharing = asked == 0 ? earlier.getSharingSites() : Math.max(earlier.getOwners(), asked);
        return earlier.toBuilder()
                .clearOrder()
                .addAllOrder(order)
                .setSharingSites(sharing)
                .setReadySites(Math.max(sharing, earlier.getReadySites()))
                .setKeepers(Math.max(
                        earlier.getOwners(), options.getReplicas() == 0 ? earlier.getKeepers() : options.getReplicas()))
                .build();
    }

    /** Whether a job with these options can run where its maps are. */
    static boolean agrees(SiteAssignment kept, SubmitJobOrBuilder options) {
        return with(kept, options).toBuilder()
                .setKeepers(kept.getKeepers())
                .build()
                .equals(kept);
    }
}
