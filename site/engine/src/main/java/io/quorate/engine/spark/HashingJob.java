package io.quorate.engine.spark;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.plan.HashingPlan;
import io.quorate.engine.plan.PlacedStep;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.util.CollectionAccumulator;

/**
 * Hashes a dataset: it lists the files, has Spark jobs hash them and index the large ones, and stores the manifest. The next
 * job is submitted while the last still runs, so no core waits for a straggler.
 */
final class HashingJob {
    /** A few for each core of the largest site, so that nearly all find a core where their bytes lie. */
    private static final int MOST_STEPS_IN_A_JOB = 16_384;

    /** One runs, and the next waits for its cores. The others may be held up by a slow machine each. */
    private static final int MOST_JOBS_AT_ONCE = 8;

    /** Each is one small read, so this is a second or two in a bucket. */
    private static final int RECALLS_PER_STEP = 64;

    private static final long WATCH_MILLIS = 100;

    private final JavaSparkContext spark;
    private final Supplier<List<String>> locations;
    private final DriversStore store;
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
            DriversStore store,
            BooleanSupplier isPaused,
            AtomicInteger unfinishedJobs) {
        this.spark = spark;
        this.locations = locations;
        this.store = store;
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
        try {
            performAll(plan::take, plan::waitingSteps, report -> {
                plan.ended(report instanceof HashingResult.Listed listed ? afterListing.apply(listed) : report);
                return !plan.isAnswered();
            });
            plan.ended(new HashingResult.Failed("some files were not read whole"));
        } catch (IllegalArgumentException e) {
            plan.ended(new HashingResult.Failed(String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            plan.ended(new HashingResult.Failed("the files could not be hashed: " + SparkDriver.firstLineOf(e)));
        }
        plan.cleanUp().ifPresent(step -> perform(List.of(step)));
    }

    /**
     * A checksum that the store remembers says nothing of the present copy. So a file that itself names the request's root,
     * as in a refill, is always read. Any other is read only if its checksum is not remembered.
     */
    Checksummed checksum(ChecksumFiles request) {
        Map<ManifestFile, ByteString> known = new HashMap<>();
        Function<List<HashingStep>, Optional<String>> failureOf = steps -> {
            for (HashingResult report : perform(steps)) {
                if (report instanceof HashingResult.Failed failed) {
                    return Optional.of(failed.description());
                }
                known.putAll(((HashingResult.Checksums) report).byFile());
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

    /** The steps' results in no order, up to the first failure. */
    @CanIgnoreReturnValue
    List<HashingResult> perform(List<HashingStep> steps) {
        Iterator<HashingStep> left = steps.iterator();
        List<HashingResult> results = new ArrayList<>();
        performAll(most -> Lists.newArrayList(Iterators.limit(left, most)), () -> 0, result -> {
            results.add(result);
            return !(result instanceof HashingResult.Failed);
        });
        return results;
    }

    /**
     * Returns when there are no more steps, or a result says so. After a pause only the unfinished steps are done again.
     *
     * @param goesOn is given each result, and may add steps
     */
    private void performAll(IntFunction<List<HashingStep>> take, IntSupplier waiting, Predicate<HashingResult> goesOn) {
        List<Submitted> running = new ArrayList<>();
        try {
            while (true) {
                awaitTurn(running);
                running.forEach(Submitted::resume);
                List<HashingStep> steps =
                        running.size() < MOST_JOBS_AT_ONCE ? take.apply(MOST_STEPS_IN_A_JOB) : List.of();
                if (steps.size() == 1 && steps.get(0) instanceof HashingStep.Bookkeeping step) {
                    HashingResult result = store.perform(step);
                    // It cannot be stopped halfway, but what follows from it can wait.
                    awaitTurn(running);
                    if (goesOn.test(result)) {
                        continue;
                    }
                    return;
                }
                if (!steps.isEmpty()) {
                    running.add(new Submitted(PlacedStep.join(
                            steps, store.hostsOf(steps), waiting.getAsInt(), Math.max(1, spark.defaultParallelism()))));
                    continue;
                }
                if (running.isEmpty()) {
                    return;
                }
                running.get(0).await();
                for (Submitted ended :
                        running.stream().filter(Submitted::hasEnded).toList()) {
                    running.remove(ended);
                    if (!ended.results().stream().allMatch(goesOn)) {
                        return;
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            var unused = goesOn.test(new HashingResult.Failed("the engine is stopping"));
        } finally {
            running.forEach(Submitted::suspend);
        }
    }

    private void awaitTurn(List<Submitted> running) throws InterruptedException {
        while (isPaused.getAsBoolean()) {
            running.forEach(Submitted::suspend);
            Thread.sleep(WATCH_MILLIS);
        }
    }

    private record Done(int position, HashingResult result) implements Serializable {}

    /** Some steps, as one Spark job, and as another after each pause. */
    private final class Submitted {
        private final List<PlacedStep> steps;
        private final Map<Integer, HashingResult> results = new TreeMap<>();

        /** Null while it is suspended. */
        private Future<Void> job;

        /** Unlike a job's result, it has what the finished tasks of a cancelled job gave. */
        private CollectionAccumulator<Done> done;

        Submitted(List<PlacedStep> steps) {
            this.steps = steps;
            resume();
        }

        void resume() {
            if (job != null) {
                return;
            }
            List<Integer> left = IntStream.range(0, steps.size())
                    .filter(position -> !results.containsKey(position))
                    .boxed()
                    .toList();
            List<Task> tasks = left.stream()
                    .map(position -> new Task(position, steps.get(position).step()))
                    .toList();
            List<String> executors = locations.get();
            CollectionAccumulator<Done> collected = spark.sc().collectionAccumulator();
            done = collected;
            job = new PlacedRdd<Task, Done>(
                            spark.parallelize(tasks, Math.max(1, tasks.size())),
                            task -> executors.isEmpty() && task < left.size()
                                    ? steps.get(left.get(task)).hosts()
                                    : executors,
                            (index, context, task) -> Iterators.transform(task.get(), Task::perform))
                    .toJavaRDD()
                    .foreachAsync(collected::add);
            unfinishedJobs.incrementAndGet();
        }

        void suspend() {
            if (job != null) {
                done.value().forEach(each -> results.put(each.position(), each.result()));
                job.cancel(true);
                job = null;
                unfinishedJobs.decrementAndGet();
            }
        }

        void await() throws InterruptedException {
            try {
                job.get(WATCH_MILLIS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException | TimeoutException failedOrStillRunning) {
                // Its results tell which.
            }
        }

        boolean hasEnded() {
            return job.isDone();
        }

        /** Once it has ended: one for each step, or one failure for all. */
        List<HashingResult> results() throws InterruptedException {
            try {
                job.get();
            } catch (ExecutionException | CancellationException e) {
                Throwable cause = e instanceof ExecutionException ? e.getCause() : e;
                return List.of(
                        new HashingResult.Failed("Spark could not hash the files: " + SparkDriver.firstLineOf(cause)));
            } finally {
                suspend();
            }
            return List.copyOf(results.values());
        }
    }

    private record Task(int position, HashingStep step) implements Serializable {
        Done perform() {
            String root = TaskContext.get().getLocalProperty(SparkDriver.HASHED_ROOT);
            return new Done(position, ExecutorAgent.services().hash(root, step));
        }
    }
}
