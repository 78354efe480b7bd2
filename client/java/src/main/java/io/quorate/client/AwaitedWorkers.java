package io.quorate.client;

import io.grpc.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Runs work in several threads, of which none is still at it when the call returns or throws. */
final class AwaitedWorkers {
    private AwaitedWorkers() {}

    /** An interrupt of the caller is passed on to the workers. */
    static <T> List<T> run(Executor threads, long count, Supplier<T> work) {
        List<FutureTask<T>> started = new ArrayList<>();
        Semaphore ended = new Semaphore(0);
        try {
            while (started.size() < count) {
                FutureTask<T> worker = new FutureTask<>(work::get);
                threads.execute(Context.current().wrap(() -> {
                    worker.run();
                    ended.release();
                }));
                started.add(worker);
            }
            return started.stream().map(Sites::join).toList();
        } finally {
            started.forEach(worker -> worker.cancel(true));
            ended.acquireUninterruptibly(started.size());
        }
    }
}
