package io.quorate.client;

import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.StripeView;
import io.quorate.protocol.wire.SubmitJob;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Makes one status of the sites' views of a job, such that no f of them can change what it says of the job's health. */
final class ViewMerger {
    /** A site that claims to have sent a petabyte is lying, and adding such claims could overflow. */
    private static final long MAX_SENT_BYTES = 1L << 50;

    private static final int MAX_WARNINGS_PER_SITE = 8;

    private final Federation federation;
    private final JobBinding binding;
    private final SubmitJob job;
    private final Replies<JobView> replies;
    private final SortedMap<String, JobView> views;

    ViewMerger(Federation federation, JobBinding binding, Replies<JobView> replies) {
        this.federation = federation;
        this.binding = binding;
        this.job = Requests.submitOf(binding);
        this.replies = replies;
        this.views = replies.answers();
    }

    /** @param askForCounters is used if the job is committed and no view has the totals that its receipt covers */
    JobStatus merge(Optional<Outcome> outcome, Function<Outcome, Optional<SortedMap<String, Long>>> askForCounters) {
        Stripes stripes = new Stripes(job.getSpecification());
        List<JobStatus.Stripe> each = stripes(stripes, outcome);
        Optional<String> reason = outcome.isPresent() ? outcome.get().reason() : stallReason();
        JobState state = outcome.map(Outcome::state).orElse(reason.isPresent() ? JobState.STALLED : JobState.RUNNING);
        boolean committed = state == JobState.COMMITTED;
        Optional<SortedMap<String, Long>> counters = committed
                ? outcome.get().openCounters(views.values()).or(() -> askForCounters.apply(outcome.get()))
                : Optional.of(new TreeMap<>());
        List<String> warnings = new ArrayList<>(warnings());
        if (counters.isEmpty()) {
            warnings.add(
                    "the job has counters, but no site that holds them has answered; ask again with `quorate status "
                            + job.getId() + "`");
        }
        return new JobStatus(
                job.getId(),
                state,
                reason,
                outcome,
                each.stream()
                        .flatMap(stripe -> stripe.activeSites().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                progress(stripes.count() * stripes.layout().maps(), committed, JobView::getMapsAgreed),
                progress(stripes.count() * stripes.layout().reduces(), committed, JobView::getReducesAgreed),
                each,
                ownWord((view, site) -> view.getAttemptsOrDefault(site, 0)),
                ownWord((view, site) -> view.getReusedMapsOrDefault(site, 0)),
                backed(JobView::getDisputes),
                committed ? outcome.get().intermediateBytes() : backed(JobView::getIntermediateBytes),
                views.values().stream()
                        .mapToLong(JobView::getSentBytes)
                        .filter(bytes -> bytes >= 0 && bytes < MAX_SENT_BYTES)
                        .sum(),
                counters.orElseGet(TreeMap::new),
                List.copyOf(warnings));
    }

    private Optional<String> stallReason() {
        SortedMap<String, String> reasons = new TreeMap<>();
        views.forEach((site, view) -> reasons.put(site, Untrusted.line(view.getStallReason())));
        reasons.values().removeIf(String::isEmpty);
        List<String> causes = new ArrayList<>();
        if (reasons.size() >= federation.witnesses()) {
            causes.add(Claims.inWords(reasons, federation.witnesses()));
        }
        // A site that refuses is up: it has only not heard of the job yet.
        int reachable = views.size() + replies.refusals().size();
        if (reachable < federation.quorum()) {
            causes.add("only " + reachable + " of " + federation.size() + " sites can be reached from here ("
                    + Claims.attributed(replies.missing()) + "), and it takes " + federation.quorum()
                    + " to finish a job; it goes on by itself when sites are back");
        }
        return causes.isEmpty() ? Optional.empty() : Optional.of(String.join("; ", causes));
    }

    /** A job with one stripe tells of it in the job's own fields. A liar may leave a stripe out. */
    static StripeView stripeIn(JobView view, int stripe) {
        if (stripe == 0 && view.getStripesCount() == 0) {
            return StripeView.newBuilder()
                    .addAllActiveSites(view.getActiveSitesList())
                    .setMapsAgreed(view.getMapsAgreed())
                    .setReducesAgreed(view.getReducesAgreed())
                    .addAllCounters(view.getCountersList())
                    .build();
        }
        return stripe < view.getStripesCount() ? view.getStripes(stripe) : StripeView.getDefaultInstance();
    }

    private List<JobStatus.Stripe> stripes(Stripes stripes, Optional<Outcome> outcome) {
        StripeOrders orders = Requests.ordersOf(binding, federation);
        return IntStream.range(0, stripes.count())
                .mapToObj(stripe -> stripe(stripe, stripes.layout(), orders, outcome))
                .toList();
    }

    private JobStatus.Stripe stripe(int stripe, StageGraph layout, StripeOrders orders, Optional<Outcome> outcome) {
        List<String> witnesses = outcome.map(ended -> ended.witnesses(stripe)).orElse(List.of());
        boolean certified =
                !witnesses.isEmpty() || isBacked(view -> stripeIn(view, stripe).getCertified());
        List<String> named = federation.sites().stream()
                .filter(site -> witnesses.contains(site)
                        || isBacked(view ->
                                stripeIn(view, stripe).getActiveSitesList().contains(site)))
                .toList();
        List<String> active =
                named.isEmpty() ? orders.active(stripe).stream().sorted().toList() : named;
        return new JobStatus.Stripe(
                orders.order(stripe),
                orders.active(stripe),
                active,
                certified ? "certified" : outcome.isPresent() ? "unfinished" : "running",
                progress(
                        layout.maps(), certified, view -> stripeIn(view, stripe).getMapsAgreed()),
                progress(
                        layout.reduces(),
                        certified,
                        view -> stripeIn(view, stripe).getReducesAgreed()));
    }

    private JobStatus.Progress progress(int total, boolean done, ToLongFunction<JobView> agreed) {
        return new JobStatus.Progress(total, done ? total : (int) Math.min(total, backed(agreed)));
    }

    /** Each site's figure for itself, or else what f+1 others last heard from it. */
    private SortedMap<String, Long> ownWord(ToLongBiFunction<JobView, String> figure) {
        SortedMap<String, Long> figures = new TreeMap<>();
        for (String site : federation.sites()) {
            ToLongFunction<JobView> claim = view -> figure.applyAsLong(view, site);
            figures.put(
                    site, views.containsKey(site) ? Math.max(0, claim.applyAsLong(views.get(site))) : backed(claim));
        }
        return figures;
    }

    private List<String> warnings() {
        Map<String, Set<String>> warners = new LinkedHashMap<>();
        views.forEach((site, view) -> view.getWarningsList().stream()
                .limit(MAX_WARNINGS_PER_SITE)
                .forEach(text -> warners.computeIfAbsent(Untrusted.line(text), unused -> new TreeSet<>())
                        .add(site)));
        return warners.entrySet().stream()
                .map(each -> each.getValue().size() >= federation.witnesses()
                        ? each.getKey()
                        : "according to " + Claims.name(each.getValue()) + " alone: " + each.getKey())
                .toList();
    }

    private boolean isBacked(Predicate<JobView> claim) {
        return views.values().stream().filter(claim).count() >= federation.witnesses();
    }

    private long backed(ToLongFunction<JobView> figure) {
        return Claims.reachedBy(views.values().stream().map(figure::applyAsLong), federation.witnesses());
    }
}
