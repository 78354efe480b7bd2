package io.quorate.engine.machine;

import io.quorate.engine.machine.LocalJobs.LocalJob;
import io.quorate.engine.work.Outcome;
import io.quorate.kernel.PieceSource;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the JVM for each task of one bundle, so that no job changes another's result or causes its failure.
 *
 * <ul>
 *   <li>A task runs in this JVM only if its job passed the {@link CodeScan} and has never failed here. Any other task
 *       runs in a child JVM that serves only its job.
 *   <li>A failure counts only once it has happened in a fresh JVM. Until then it is {@link Outcome.Unconfirmed}, and the
 *       task runs again on probation: as the first task of a new child.
 * </ul>
 */
final class IsolatingComputer implements Computer {
    private static final Logger LOG = LoggerFactory.getLogger(IsolatingComputer.class);

    // On sixteen cores, three steps lead from the usual heap to the largest.
    private static final int HEAP_GROWTH = 4;
    // Of a child's heap. The rest is for the job, and for the young generation of the collector.
    private static final double KERNEL_SHARE = 0.4;

    private final Computer inThisJvm;
    private final ChildPool children;
    private final LocalJob job;
    private final int cores;
    private final boolean probation;
    private boolean needsFreshJvm;
    /** Null unless a task is running in a child. */
    private volatile ChildComputer child;

    IsolatingComputer(Computer inThisJvm, ChildPool children, LocalJob job, int cores, boolean probation) {
        this.inThisJvm = inThisJvm;
        this.children = children;
        this.job = job;
        this.cores = cores;
        this.needsFreshJvm = probation;
        this.probation = probation;
    }

    @Override
    public Outcome compute(TaskOrder order, PieceSource input, PieceSink output, Progress progress) throws IOException {
        progress.waitForSite();
        if (probation || !job.mayShareJvm()) {
            return computeInChild(order, input, output, progress);
        }
        Outcome ending;
        try {
            ending = inThisJvm.compute(order, input, output, progress);
        } catch (LinkageError e) {
            // A class of the kernel whose initialiser has failed stays broken in this JVM, but not in a child.
            LOG.warn(
                    "Job {} moves to child JVMs, since a class is broken in this one",
                    order.job().id(),
                    e);
            job.stopSharingJvm();
            return new Outcome.Unconfirmed();
        }
        if (failureIn(ending).isEmpty() && !job.mayHaveCaughtLackOfMemory()) {
            return ending;
        }
        job.stopSharingJvm();
        return unconfirmed(order, ending);
    }

    private Outcome computeInChild(TaskOrder order, PieceSource input, PieceSink output, Progress progress)
            throws IOException {
        job.fetchFiles();
        long heapBytes = Math.max(job.childHeapBytes.get(), ChildPool.usualHeapBytes(cores));
        ChildComputer taken = children.take(order.job().serial(), heapBytes, needsFreshJvm, cores, progress);
        try {
            setChild(taken);
            needsFreshJvm = false;
            Outcome ending =
                    taken.compute(order.withMemoryAtMost((long) (heapBytes * KERNEL_SHARE)), input, output, progress);
            return failureIn(ending)
                            .map(failure -> isConfirmed(failure.getResult(), taken))
                            .orElse(true)
                    ? ending
                    : unconfirmed(order, ending);
        } finally {
            setChild(null);
            children.giveBack(taken);
        }
    }

    private boolean isConfirmed(TaskResult failure, ChildComputer where) {
        if (failure.getFailure() == FailureKind.FAILURE_KIND_OUT_OF_MEMORY
                && where.heapBytes() < ChildPool.LARGEST_HEAP_BYTES) {
            job.childHeapBytes.accumulateAndGet(
                    Math.min(ChildPool.LARGEST_HEAP_BYTES, where.heapBytes() * HEAP_GROWTH), Math::max);
            return false;
        }
        // The digest of such a failure names the lines that threw. One confirmation serves all tasks that fail alike,
        // or a job with one bug would start a JVM for each of its tasks.
        if (where.isOnFirstTask() && ChildComputer.survives(failure.getFailure())) {
            job.confirmedFailures.add(failure.getDigest());
        }
        return where.isOnFirstTask() || job.confirmedFailures.contains(failure.getDigest());
    }

    private static Outcome unconfirmed(TaskOrder order, Outcome ending) {
        LOG.info(
                "{} of job {} runs again in a fresh JVM: {}",
                order.job().layout().describe(order.task()),
                order.job().id(),
                failureIn(ending)
                        .flatMap(failure -> failure.getDetail().lines().findFirst())
                        .orElse("the heap has been full"));
        return new Outcome.Unconfirmed();
    }

    private static Optional<Attempt> failureIn(Outcome ending) {
        if (ending instanceof Outcome.Killed killed) {
            return Optional.of(killed.attempt());
        }
        return ending instanceof Outcome.Fruitless none
                ? Optional.of(none.attempt()).filter(Attempt::hasResult)
                : Optional.empty();
    }

    /** The watching thread has found the current task hanging. Returns whether that counts as the job's failure. */
    boolean confirmHang() {
        job.stopSharingJvm();
        return child().filter(ChildComputer::isOnFirstTask).isPresent();
    }

    /** May be called from any thread. */
    Optional<ChildComputer> child() {
        return Optional.ofNullable(child);
    }

    /** May be called from any thread. It never reaches a child that has gone on to another bundle. */
    synchronized void killChild() {
        child().ifPresent(ChildComputer::kill);
    }

    private synchronized void setChild(ChildComputer next) {
        child = next;
    }
}
