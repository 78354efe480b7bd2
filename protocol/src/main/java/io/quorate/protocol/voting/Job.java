package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Committed;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * One running job at one site. Each {@link Stripe} is voted on and certified by itself. The job passes events to them,
 * joins their requests to the engine, and offers the register an outcome when all are certified or one has failed.
 */
final class Job {
    private final Surroundings site;
    private final BoundJob job;
    private final Stripes numbers;
    private final EngineCommands engine;
    private final List<Stripe> stripes = new ArrayList<>();
    private final List<Claims> claims = new ArrayList<>();
    private final Takeovers takeovers;
    private boolean hasBlobs;
    private boolean hasOutcome;

    /** @param pendingElsewhere the sum of {@link #pendingBytesOf} over the other open jobs */
    Job(
            Surroundings site,
            List<BoundJob> bound,
            String datasetRoot,
            Recovered journal,
            ToLongFunction<String> pendingElsewhere,
            ToIntFunction<String> otherJobsAt,
            long nowMillis) {
        this.site = site;
        job = bound.get(0);
        numbers = job.stripes();
        engine = new EngineCommands(job, datasetRoot, site.context().outbox());
        for (BoundJob each : bound) {
            ToLongFunction<String> pendingBeside = peer -> pendingElsewhere.applyAsLong(peer)
                    + sum(other -> other.number() == each.stripe() ? 0 : other.pendingBytesOf(peer));
            stripes.add(new Stripe(site, each, engine, claims, journal, pendingBeside, nowMillis));
        }
        takeovers = new Takeovers(
                site,
                stripes.get(0).clock(),
                stripes.stream().map(Stripe::standby).toList(),
                otherJobsAt);
    }

    void onMessage(String from, VotingMessage message, long nowMillis) {
        stripe(message.getStripe()).ifPresent(stripe -> stripe.onMessage(from, message, nowMillis));
    }

    void onProgress(String from, JobProgress claim) {
        stripe(claim.getStripe()).ifPresent(stripe -> stripe.onProgress(from, claim));
    }

    private Optional<Stripe> stripe(int number) {
        return number >= 0 && number < stripes.size() ? Optional.of(stripes.get(number)) : Optional.empty();
    }

    void onAttempt(Attempt attempt, long nowMillis) {
        int task = attempt.getTask();
        if (numbers.contains(task)) {
            // Half a million attempts may be kept, so they share their names.
            Attempt.Builder inStripe = attempt.toBuilder()
                    .clearJobId()
                    .setTask(numbers.taskInStripe(task))
                    .setMachine(attempt.getMachine().intern());
            inStripe.getCountersBuilderList()
                    .forEach(counter -> counter.setName(counter.getName().intern()));
            stripes.get(numbers.stripeOf(task)).onAttempt(inStripe.build(), nowMillis);
        }
    }

    void onMended(Mended mended) {
        int task = mended.getTask();
        if (numbers.contains(task)) {
            Mended inStripe =
                    mended.toBuilder().setTask(numbers.taskInStripe(task)).build();
            stripes.get(numbers.stripeOf(task)).onMended(inStripe);
        }
    }

    void engineReplaced() {
        engine.connectionLost();
        stripes.forEach(Stripe::engineReplaced);
    }

    void inputRepaired() {
        stripes.forEach(Stripe::inputRepaired);
    }

    void note(String sentence) {
        site.history().note(job.id(), stripes.get(0).clock().millis(), sentence);
    }

    void advance(long nowMillis, boolean engineAttached) {
        stripes.forEach(stripe -> stripe.advance(nowMillis));
        takeovers.advance();
        stripes.forEach(Stripe::followTakeover);
        boolean mayAsk = engineAttached && stripes.stream().anyMatch(Stripe::wantsAnything) && hasWhatTasksRead();
        stripes.forEach(stripe -> stripe.act(mayAsk));
        engine.flush();
        if (!hasOutcome) {
            outcome().ifPresent(outcome -> {
                hasOutcome = true;
                site.host()
                        .offerOutcome(outcome.setName(Names.OUTCOME + job.id()).build());
            });
        }
        site.host()
                .accrued(
                        job.id(),
                        sum(stripe -> stripe.tally().intermediateBytes()),
                        (int) sum(stripe -> stripe.tally().mapsAgreed()),
                        sum(Stripe::sentBytes));
    }

    private Optional<Proposal.Builder> outcome() {
        if (stripes.stream().allMatch(Stripe::isCertified)) {
            Committed.Builder committed = Committed.newBuilder();
            stripes.forEach(stripe -> committed.mergeFrom(stripe.certificate()));
            return Optional.of(Proposal.newBuilder().setCommitted(committed));
        }
        return stripes.stream()
                .flatMap(stripe -> stripe.failure().stream())
                .findFirst()
                .map(Proposal.newBuilder()::setFailed);
    }

    private boolean hasWhatTasksRead() {
        if (!hasBlobs) {
            List<ByteString> blobs = new ArrayList<>(Jobs.codeOf(job.specification()));
            blobs.add(job.specification().getManifestDigest());
            hasBlobs = site.host().requireBlobs(blobs);
        }
        return hasBlobs
                && (engine.isOpened() || site.host().cannotServe(job.id()).isEmpty());
    }

    private long sum(ToLongFunction<Stripe> amount) {
        long sum = 0;
        for (Stripe stripe : stripes) {
            sum += amount.applyAsLong(stripe);
        }
        return sum;
    }

    boolean isActiveAt(String name) {
        return stripes.stream()
                .anyMatch(stripe -> stripe.standby().job().active().contains(name));
    }

    long pendingBytesOf(String peer) {
        return sum(stripe -> stripe.pendingBytesOf(peer));
    }

    Stripes numbers() {
        return numbers;
    }

    /** Whether no stripe can move. A job with one stripe that is stuck keeps its place until the others are certified. */
    boolean isStalled() {
        return unfinished().stream().allMatch(stripe -> stripe.stallReason().isPresent());
    }

    /** When all are certified, only the register can hold the job up, and each of them can tell why. */
    private List<Stripe> unfinished() {
        List<Stripe> open = stripes.stream().filter(each -> !each.isCertified()).toList();
        return open.isEmpty() ? stripes : open;
    }

    List<Claims> claims() {
        return claims;
    }

    void blameTheSilent() {
        stripes.forEach(Stripe::blameTheSilent);
    }

    JobChart chart() {
        return JobViews.joinCharts(stripes.stream().map(Stripe::chart).toList());
    }

    List<JobView> stripeViews() {
        return stripes.stream().map(Stripe::view).toList();
    }

    JobView view() {
        JobView.Builder view = JobViews.join(stripeViews());
        unfinished().stream()
                .flatMap(stripe -> stripe.stallReason().stream())
                .findFirst()
                .ifPresent(view::setStallReason);
        return view.build();
    }
}
