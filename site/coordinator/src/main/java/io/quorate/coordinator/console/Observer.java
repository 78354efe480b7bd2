package io.quorate.coordinator.console;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.SiteView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** The console's only way to the core. However many pages are open, it asks about each thing twice a second at most. */
final class Observer {
    /** Many times the slowest sync of a working disk. */
    static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Half of a page's interval, so that a page never gets the same answer twice. */
    private static final Duration FRESH = Duration.ofMillis(500);

    private static final int MAX_JOBS_KEPT = 256;

    /** Runs a function on the core thread. */
    interface Core {
        <T> CompletableFuture<T> call(Function<SiteCore, T> question);
    }

    /** Both are empty while the site catches up. */
    record Sighting(Optional<JobView> view, Optional<JobChart> chart) {
        static final Sighting NONE = new Sighting(Optional.empty(), Optional.empty());

        List<StripeReport> stripes(Bound job, Federation federation) {
            return StripeReport.of(
                    view.orElse(JobView.getDefaultInstance()),
                    chart.orElse(JobChart.getDefaultInstance()),
                    Requests.replicasOf(job.request().getSubmitJob(), federation));
        }
    }

    /** The core thread is stuck, or has too many calls waiting. */
    static final class NoAnswer extends Exception {
        NoAnswer(Throwable cause) {
            super("the core thread does not answer", cause);
        }
    }

    private final Core core;
    private final Timer questions;
    private final Supplier<CompletableFuture<SiteView>> site;
    private final LoadingCache<String, CompletableFuture<Sighting>> jobs;

    Observer(Core core, MeterRegistry metrics) {
        this.core = core;
        questions = Timer.builder("quorate.console.questions")
                .description("What the console, probes and metrics take of the core thread")
                .register(metrics);
        site = Suppliers.memoizeWithExpiration(() -> ask(SiteCore::view), FRESH);
        jobs = CacheBuilder.newBuilder()
                .expireAfterWrite(FRESH)
                .maximumSize(MAX_JOBS_KEPT)
                .build(CacheLoader.from(id -> ask(each -> new Sighting(each.jobView(id, true), each.jobChart(id)))));
    }

    SiteView site(Duration patience) throws NoAnswer {
        return await(site.get(), patience);
    }

    /** For probes, whose caller acts on the answer. */
    SiteView siteNow() throws NoAnswer {
        return await(ask(SiteCore::view), PATIENCE);
    }

    /** Asks about all at once, so that they share a turn of the core. */
    List<Sighting> jobs(List<String> ids) throws NoAnswer {
        List<Sighting> sightings = new ArrayList<>();
        for (CompletableFuture<Sighting> answer :
                ids.stream().map(jobs::getUnchecked).toList()) {
            sightings.add(await(answer, PATIENCE));
        }
        return sightings;
    }

    Optional<ByteString> receipt(String id) throws NoAnswer {
        return await(
                        ask(each -> each.decision(Names.JOB + id)
                                .flatMap(binding -> each.decision(Names.OUTCOME + id)
                                        .map(outcome -> Receipts.of(binding, outcome)))),
                        PATIENCE)
                .map(Message::toByteString);
    }

    private <T> CompletableFuture<T> ask(Function<SiteCore, T> question) {
        return core.call(each -> questions.record(() -> question.apply(each)));
    }

    private static <T> T await(CompletableFuture<T> answer, Duration patience) throws NoAnswer {
        try {
            return answer.get(patience.toMillis(), MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new NoAnswer(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new NoAnswer(e);
        }
    }
}
