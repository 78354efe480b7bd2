package io.quorate.engine.stages.spark;

import io.quorate.engine.plan.SurveyPlan;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Work;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.spark.api.java.JavaSparkContext;

/** Hashes a dataset as a series of Spark jobs: listing, hashing, indexing the large files, and storing the manifest. */
final class HashingJob {
    /** 128 GiB of input, whose chunks' digests take 75 MB of the driver's heap until their files are indexed. */
    private static final int MOST_STEPS_AT_ONCE = 1024;

    private HashingJob() {}

    /** Returns when it has answered. */
    static void run(
            JavaSparkContext spark, SurveyFiles request, Supplier<List<String>> locations, Consumer<Surveyed> answer) {
        SurveyPlan plan = new SurveyPlan(request, answer);
        while (!plan.isAnswered()) {
            List<Work> steps = plan.take(MOST_STEPS_AT_ONCE);
            List<String> executors = locations.get();
            try {
                List<Report> reports = new PlacedRdd<Work, Report>(
                                spark.parallelize(steps, steps.size()),
                                step -> executors,
                                (index, context, step) ->
                                        List.of(perform(step.get().next())).iterator())
                        .toJavaRDD()
                        .collect();
                for (int index = 0; index < steps.size(); index++) {
                    plan.ended(assignment(steps.get(index)), reports.get(index));
                }
            } catch (Exception e) {
                String description = "Spark could not hash the files: " + SparkDriver.firstLineOf(e);
                plan.ended(assignment(steps.get(0)), new Report.SurveyFailed(description));
            }
        }
    }

    /** The plan needs only the step. Spark chooses the machine. */
    private static Assignment assignment(Work step) {
        return new Assignment(0, new Machine("", "", "", 0, 1), step);
    }

    private static Report perform(Work step) throws InterruptedIOException {
        ExecutorAgent.Services services = ExecutorAgent.services();
        try {
            return services.workshop().perform(new Assignment(0, services.machine(), step), () -> false);
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while hashing");
        }
    }
}
