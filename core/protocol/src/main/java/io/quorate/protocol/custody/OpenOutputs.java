package io.quorate.protocol.custody;

import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SigningIntent;
import io.quorate.protocol.wire.StatementReport;
import io.quorate.protocol.wire.StatementRequest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/** The output of the jobs that have no outcome yet. It also tells a peer that has started what that peer had signed. */
final class OpenOutputs {
    // Each report is charged so much more for the work of making it.
    private static final int BYTES_PER_REPORT = 256;
    // Four rounds of questions on a thousand open jobs.
    private static final int REPORT_BYTES_PER_PERIOD = 2 << 20;

    private final CustodyContext site;
    private final Readiness readiness;
    private final SortedMap<String, Scrub> recovered;
    private final SortedMap<String, SigningIntent> recoveredIntents;
    private final Map<String, OpenOutput> byJob = new HashMap<>();
    private final Map<String, Ration> rations = new HashMap<>();

    OpenOutputs(CustodyContext site, Readiness readiness, Recovered journal) {
        this.site = site;
        this.readiness = readiness;
        this.recovered = journal.readAll(SignedParts.KEY, Scrub.parser());
        this.recoveredIntents = journal.readAll(Intents.KEY, SigningIntent.parser());
    }

    void opened(BoundJob job, boolean atStart) {
        Map<String, Scrub> records = recovered.subMap(job.id() + "/", job.id() + "/" + Character.MAX_VALUE);
        Map<String, SigningIntent> byPeer = new HashMap<>();
        for (String peer : site.peers()) {
            Optional.ofNullable(recoveredIntents.remove(job.id() + "/" + peer))
                    .ifPresent(intent -> byPeer.put(peer, intent));
        }
        Intents intents = new Intents(site, job, byPeer);
        byJob.put(job.id(), new OpenOutput(site, job, readiness, List.copyOf(records.values()), intents, atStart));
        records.clear();
    }

    void storeReplaced() {
        byJob.values().forEach(output -> output.parts().storeReplaced());
    }

    /** See {@link OpenOutput#end}. */
    boolean ended(String jobId) {
        return byJob.remove(jobId).end();
    }

    /** See {@link SignedParts#distrustMissing}. */
    Scrub distrustMissing(Scrub stripe, BitSet toSign) {
        return find(stripe.getJobId())
                .map(output -> output.parts().distrustMissing(stripe, toSign))
                .orElse(stripe);
    }

    void declareIntent(String jobId, int stripe) {
        find(jobId).ifPresent(output -> output.intents().declare(stripe, () -> {}));
    }

    /** See {@link Intents#declare}. */
    void declareIntent(Scrub stripe, Runnable then) {
        find(stripe.getJobId()).ifPresent(output -> output.declareIntent(stripe.getFirstPart(), then));
    }

    /** As with a request, the peer repeats an intent that gets no answer. */
    void onIntent(String from, SigningIntent intent) {
        find(intent.getJobId())
                .filter(any -> rationOf(from).take(BYTES_PER_REPORT, REPORT_BYTES_PER_PERIOD))
                .ifPresent(output -> output.intents().onIntent(from, intent));
    }

    void onIntentRecorded(String from, SigningIntent intent) {
        find(intent.getJobId()).ifPresent(output -> output.intents().onRecorded(from, intent));
    }

    void aboutToSign(Scrub stripe, BitSet parts) {
        find(stripe.getJobId()).ifPresent(output -> output.parts().aboutToSign(stripe, parts));
    }

    void onReport(String from, StatementReport report) {
        find(report.getJobId()).ifPresent(output -> output.onReport(from, report));
    }

    /** A request on a job that is not open here gets no answer. The peer asks again, or learns of the outcome. */
    void onRequest(String from, StatementRequest request) {
        String jobId = request.getJobId();
        Ration ration = rationOf(from);
        if (!byJob.containsKey(jobId) || !ration.take(BYTES_PER_REPORT, REPORT_BYTES_PER_PERIOD)) {
            return;
        }
        StatementReport report = StatementReport.newBuilder()
                .setJobId(jobId)
                .setIncarnation(request.getIncarnation())
                .addAllStatements(statementsOf(from, jobId))
                .setAskerIntents(byJob.get(jobId).intents().of(from))
                .setSenderIntents(byJob.get(jobId).ownIntents())
                .setStoredParts(byJob.get(jobId).storedParts())
                .build();
        if (ration.take(report.getSerializedSize(), REPORT_BYTES_PER_PERIOD)) {
            site.send(from, CustodyMessage.newBuilder().setStatementReport(report));
        }
    }

    /** An outcome that the register has seen outlives a restart, which the statements of a running job need not. */
    private List<Signed> statementsOf(String signer, String jobId) {
        Stream<Signed> proposed = site.host().undecidedValues().stream()
                .filter(value -> value.getName().equals(Names.OUTCOME + jobId))
                .flatMap(value -> value.getCommitted().getStatementsList().stream());
        return Stream.concat(site.host().statementsOn(jobId).stream(), proposed)
                .filter(statement -> statement.getSigner().equals(signer))
                .distinct()
                .limit(CustodyLimits.MAX_STATEMENTS_PER_REPORT)
                .toList();
    }

    private Ration rationOf(String peer) {
        return rations.computeIfAbsent(peer, any -> new Ration(site));
    }

    private Optional<OpenOutput> find(String jobId) {
        return Optional.ofNullable(byJob.get(jobId));
    }
}
