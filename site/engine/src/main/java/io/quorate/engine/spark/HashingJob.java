package io.quorate.engine.spark;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.plan.HashingPlan;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.FileSums;
import io.quorate.store.StoredFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.api.java.JavaSparkContext;

/** Hashes a dataset as a series of Spark jobs: listing, hashing, indexing the large files, and storing the manifest. */
final class HashingJob {
    /** 128 GiB of input, whose chunks' digests take 75 MB of the driver's heap until their files are indexed. */
    private static final int MOST_STEPS_AT_ONCE = 1024;

    /** A few for each core of the largest site. */
    private static final int MOST_CHECKSUMS_AT_ONCE = 16_384;

    /** Each is one small read, so this is a second or two in a bucket. */
    private static final int RECALLS_PER_STEP = 64;

    private static final long WATCH_MILLIS = 100;

    private final JavaSparkContext spark;
    private final Supplier<List<String>> locations;
    private final Function<List<HashingStep>, Map<Integer, List<String>>> hosts;
    private final BooleanSupplier isPaused;
    private final AtomicInteger unfinishedJobs;

    /**
     * @param locations the only executors that may hash; if there are none, a step prefers the hosts that have its bytes
     * @param isPaused whether work of a higher priority needs the cores
     * @param unfinishedJobs counts this while it has a Spark job
     */
    HashingJob(
            JavaSparkContext spark,
            Supplier<List<String>> locations,
            Function<List<HashingStep>, Map<Integer, List<String>>> hosts,
            BooleanSupplier isPaused,
            AtomicInteger unfinishedJobs) {
        this.spark = spark;
        this.locations = locations;
        this.hosts = hosts;
        this.isPaused = isPaused;
        this.unfinishedJobs = unfinishedJobs;
    }

    /**
     * Returns when it has answered.
     *
     * @param afterListing may hash some of the files itself, and add them to the known ones
     */
    void run(SurveyFiles request, UnaryOperator<HashingResult.Listed> afterListing, Consumer<Surveyed> answer) {
        HashingPlan plan = new HashingPlan(request, answer);
        while (!plan.isAnswered()) {
            List<HashingResult> reports = perform(plan.take(MOST_STEPS_AT_ONCE));
            try {
                reports.forEach(report -> plan.ended(
                        report instanceof HashingResult.Listed listed ? check(listed, afterListing) : report));
            } catch (IllegalArgumentException e) {
                plan.ended(new HashingResult.Failed(String.valueOf(e.getMessage())));
            } catch (RuntimeException e) {
                plan.ended(new HashingResult.Failed("the files could not be hashed: " + SparkDriver.firstLineOf(e)));
            }
        }
    }

    /**
     * A checksum that the store remembers says nothing of the present copy. So a file that itself names the request's root,
     * as in a refill, is always read. Any other is read only if its checksum is not remembered.
     */
    Checksummed checksum(ChecksumFiles request) {
        Map<ManifestFile, ByteString> known = new HashMap<>();
        Function<List<HashingStep>, Optional<String>> failureOf = steps -> {
            for (List<HashingStep> some : Lists.partition(steps, MOST_CHECKSUMS_AT_ONCE)) {
                for (HashingResult report : perform(List.copyOf(some))) {
                    if (report instanceof HashingResult.Failed failed) {
                        return Optional.of(failed.description());
                    }
                    known.putAll(((HashingResult.Checksums) report).byFile());
                }
            }
            return Optional.empty();
        };
        List<ManifestFile> files = request.getFilesList();
        List<ManifestFile> recallable = files.stream()
                .filter(file -> new HashingStep.Checksum(request.getRoot(), file).mayBeRecalled())
                .toList();
        Checksummed.Builder answer = Checksummed.newBuilder().setRequest(request.getRequest());
        failureOf
                .apply(Lists.partition(recallable, RECALLS_PER_STEP).stream()
                        .<HashingStep>map(some -> new HashingStep.RecallChecksums(List.copyOf(some)))
                        .toList())
                .or(() -> failureOf.apply(files.stream()
                        .filter(file -> !known.containsKey(file))
                        .<HashingStep>map(file -> new HashingStep.Checksum(request.getRoot(), file))
                        .toList()))
                .ifPresentOrElse(answer::setError, () -> answer.addAllSha256(Lists.transform(files, known::get)));
        return answer.build();
    }

    /** One result for each step, in their order, or one failure for all. After a pause all the steps are done again. */
    private List<HashingResult> perform(List<HashingStep> steps) {
        try {
            Optional<List<HashingResult>> results = Optional.empty();
            while (results.isEmpty()) {
                while (isPaused.getAsBoolean()) {
                    Thread.sleep(WATCH_MILLIS);
                }
                results = performUntilPaused(steps);
            }
            return results.get();
        } catch (Exception e) {
            Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
            return List.of(
                    new HashingResult.Failed("Spark could not hash the files: " + SparkDriver.firstLineOf(cause)));
        }
    }

    private Optional<List<HashingResult>> performUntilPaused(List<HashingStep> steps)
            throws InterruptedException, ExecutionException {
        unfinishedJobs.incrementAndGet();
        try {
            Future<List<HashingResult>> results = submit(steps);
            while (!isPaused.getAsBoolean()) {
                try {
                    return Optional.of(results.get(WATCH_MILLIS, TimeUnit.MILLISECONDS));
                } catch (TimeoutException stillRunning) {
                    // Look at the priorities again.
                }
            }
            results.cancel(true);
            return Optional.empty();
        } finally {
            unfinishedJobs.decrementAndGet();
        }
    }

    private Future<List<HashingResult>> submit(List<HashingStep> steps) {
        Map<Integer, List<String>> preferred = hosts.apply(steps);
        List<String> executors = locations.get();
        return new PlacedRdd<HashingStep, HashingResult>(
                        spark.parallelize(steps, steps.size()),
                        step -> executors.isEmpty() ? preferred.getOrDefault(step, List.of()) : executors,
                        (index, context, step) -> List.of(ExecutorAgent.services()
                                        .taskRunner()
                                        .hash(step.get().next()))
                                .iterator())
                .toJavaRDD()
                .collectAsync();
    }

    /** The sums of all of a file's chunks meet in this process. */
    private static HashingResult check(HashingResult.Listed listed, UnaryOperator<HashingResult.Listed> afterListing) {
        long mostBytes = FileSums.longestFileBytes(Runtime.getRuntime().maxMemory());
        for (StoredFile file : listed.files()) {
            if (file.lengthBytes() > mostBytes && !listed.known().containsKey(file.path())) {
                return new HashingResult.Failed(file.path() + " has " + (file.lengthBytes() >> 30)
                        + " GiB, and this site's engine has memory to hash a file of " + (mostBytes >> 30)
                        + " GiB; deliver it as several files");
            }
        }
        return afterListing.apply(listed);
    }
}
