package io.quorate.protocol.custody;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.model.TrafficBound;
import io.quorate.protocol.wire.Ledger;
import io.quorate.protocol.wire.Specification;

/**
 * This site's 1/n share of one job's traffic bound. Control messages always flow, so room for those
 * still to come is set aside, and bulk bytes get what is left.
 */
final class Budget {
    // At n = 4: an active site's votes and reveals take about 205 bytes a task, and any site's
    // part in binding a job and its outcome about 10 KB.
    private static final long CONTROL_BYTES_PER_TASK = 250;
    private static final long REGISTER_BYTES = 16_000;
    // Each further stripe adds a result and f+1 statements to the outcome, which a site may send to every peer.
    private static final long REGISTER_BYTES_PER_STRIPE = 2_000;

    // So that a tiny output is still copied, and not recomputed. Each lost journal can add this much to the bound.
    private static final long BYTES_AFTER_FORFEIT = 8_000;
    // Fewer agreed maps than this say too little about the rest.
    private static final int MAPS_TO_PROJECT_FROM = 8;

    private final CustodyContext site;
    private final String jobId;
    private final Stripes stripes;
    private final int maps;
    private final long inputBytes;
    private long controlBytes;
    private long custodyBytes;
    private long intermediateBytes;
    private int mapsAgreed;
    private boolean ended;
    private boolean forfeited;
    private Ledger saved;

    Budget(CustodyContext site, String jobId, Specification specification, long inputBytes) {
        saved = ledgerOf(site, jobId);
        this.site = site;
        this.jobId = jobId;
        this.stripes = new Stripes(specification);
        this.maps = stripes.count() * stripes.layout().maps();
        this.inputBytes = inputBytes;
        this.controlBytes = saved.getControlBytes();
        this.custodyBytes = saved.getCustodyBytes();
        this.forfeited = saved.getForfeited();
    }

    static Ledger ledgerOf(CustodyContext site, String jobId) {
        return site.archive().read(JournalKeys.LEDGERS + jobId, Ledger.parser()).orElse(Ledger.getDefaultInstance());
    }

    /** What so many bytes take on a link: 3% for TCP, TLS and HTTP/2, and the fields around each piece. */
    static long costOf(long dataBytes) {
        return dataBytes + dataBytes / 32 + 64 * (dataBytes / CHUNK_BYTES + 1);
    }

    /** Returns whether the budget grew. */
    boolean accrue(long agreedIntermediateBytes, int agreedMaps, long controlBytesSent) {
        boolean grew = agreedIntermediateBytes > intermediateBytes || agreedMaps > mapsAgreed;
        intermediateBytes = Math.max(intermediateBytes, agreedIntermediateBytes);
        mapsAgreed = Math.max(mapsAgreed, agreedMaps);
        controlBytes = Math.max(controlBytes, controlBytesSent);
        return grew;
    }

    void end(long committedIntermediateBytes) {
        intermediateBytes = Math.max(intermediateBytes, committedIntermediateBytes);
        ended = true;
    }

    /** Whether any map but so many blocked ones is still to be agreed. Damaged input blocks its map in every stripe. */
    boolean canGrowWithout(int blockedMaps) {
        return !ended && mapsAgreed + (long) blockedMaps * stripes.count() < maps;
    }

    /** A site that has lost its ledger may have spent all of its share. Rescues need none. */
    void forfeit() {
        forfeited = true;
        save();
    }

    long availableBytes() {
        long tasksToCome = ended ? 0 : stripes.tasks() - mapsAgreed;
        long bulkBytes = share(intermediateBytes) - setAside(tasksToCome) - controlBytes;
        return (forfeited ? Math.min(bulkBytes, BYTES_AFTER_FORFEIT) : bulkBytes) - custodyBytes;
    }

    /** Audits are repeated without end, so they leave half of the share for copies. */
    boolean canSpareAnAudit() {
        return availableBytes() > projectedPeerBytes() / 2;
    }

    /** The journal is synced before the piece leaves, so no restart can spend the same bytes twice. */
    void spend(long costBytes) {
        Invariant.TRAFFIC_BOUND.check(availableBytes() > 0, "its share for job %s is spent", jobId);
        custodyBytes += costBytes;
        save();
    }

    /** Requests and announcements: counted, but never held back, and not worth a sync. */
    void count(long costBytes) {
        custodyBytes += costBytes;
    }

    /** Writes nothing if nothing has changed. */
    void save() {
        Ledger ledger = Ledger.newBuilder()
                .setControlBytes(controlBytes)
                .setCustodyBytes(custodyBytes)
                .setForfeited(forfeited)
                .build();
        if (!ledger.equals(saved)) {
            saved = ledger;
            site.archive().save(JournalKeys.LEDGERS + jobId, ledger);
        }
    }

    long custodyBytes() {
        return custodyBytes;
    }

    /** A hopeful guess at what one peer will be able to spend in all, once every map is agreed. */
    long projectedPeerBytes() {
        double projected;
        if (ended || mapsAgreed >= maps) {
            projected = (double) intermediateBytes;
        } else if (mapsAgreed >= MAPS_TO_PROJECT_FROM * stripes.count()) {
            projected = (double) intermediateBytes * maps / mapsAgreed;
        } else {
            projected = intermediateBytes + (double) inputBytes * (maps - mapsAgreed) / maps;
        }
        return Math.max(0, share((long) projected) - setAside(0));
    }

    /** What one peer's share of 1% leaves for copies that nothing calls for. The floor of small jobs pays for none. */
    long spareBytes() {
        return TrafficBound.onePercentOf(intermediateBytes) / site.federation().size() - setAside(stripes.tasks());
    }

    private long share(long intermediate) {
        int sites = site.federation().size();
        return TrafficBound.bytes(sites, stripes.tasks(), intermediate) / sites;
    }

    /** What a site sends grows with its peers, of which the figures above assume three. */
    private long setAside(long tasksToCome) {
        return (REGISTER_BYTES
                        + REGISTER_BYTES_PER_STRIPE * (stripes.count() - 1)
                        + CONTROL_BYTES_PER_TASK * tasksToCome)
                * site.peers().size()
                / 3;
    }
}
