package io.quorate.engine.machine;

import io.quorate.engine.work.Report;
import io.quorate.kernel.Piece;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a bundle's tasks one after another on {@link TaskStreams}, and reports each as it ends. */
record StreamedRun(BundleRun bundle, Computer computer, Progress progress, TaskStreams streams) {
    private static final Logger LOG = LoggerFactory.getLogger(StreamedRun.class);

    /** The report is empty, since the streams have had every outcome. */
    Report run(List<Integer> tasks) throws IOException {
        for (int task : tasks) {
            if (!run(task)) {
                break;
            }
        }
        return new Report.Ran(List.of(), 0);
    }

    private boolean run(int task) throws IOException {
        progress.start(task);
        TaskOrder order = bundle.orderFor(task);
        Computer.Ending ending;
        try {
            ending = computer.compute(order, this::read, this::write, progress);
        } catch (IOException e) {
            ending = new Computer.NoOutput(order.trouble(e.toString()));
        } catch (RuntimeException | LinkageError e) {
            progress.tick();
            LOG.warn(
                    "Task {} of job {} met an error of the engine's",
                    task,
                    order.job().id(),
                    e);
            ending = new Computer.NoOutput(order.trouble(e.toString()));
        }
        progress.waitForSite();
        return ending instanceof Computer.Success success
                ? streams.computed(success.attempt(), success.segments())
                : streams.failed(bundle.withoutOutput(task, ending));
    }

    /** Waiting for Spark is no hang of the job's. */
    private Piece read() throws IOException {
        progress.waitForSite();
        Piece piece = streams.read();
        progress.returnToJob();
        return piece;
    }

    private void write(Piece piece) throws IOException {
        progress.waitForSite();
        streams.write(piece);
        progress.returnToJob();
    }
}
