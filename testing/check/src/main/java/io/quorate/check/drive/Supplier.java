package io.quorate.check.drive;

import io.quorate.check.data.Dataset;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The client that keeps the input fresh: it uploads new datasets, removes some old ones, and refills sites. */
final class Supplier {
    private final Session session;
    private final Client client;
    private final Random random;
    private final ReadWriteLock ownData = new ReentrantReadWriteLock(true);
    private int made;
    private Dataset previous;

    Supplier(Session session, Random random) {
        this.session = session;
        this.client = session.client("supplier");
        this.random = random;
    }

    /** Runs beside no refill, or a dataset could reach a site just before its wipe and be missed afterwards. */
    synchronized void supply() {
        Dataset dataset = generate(100_000 + (long) (Math.pow(random.nextDouble(), 2) * 4_000_000));
        if (random.nextInt(3) == 0) {
            client.dyingAfter(Duration.ofMillis(800 + random.nextInt(2_000))).put(dataset.name(), dataset);
        }
        if (!client.put(dataset.name(), dataset).exited(0)) {
            return;
        }
        session.ledger().offer(dataset);
        if (previous != null && random.nextInt(3) == 0) {
            client.put(dataset.name(), previous);
        }
        previous = dataset;
        for (Dataset retired : session.ledger().retire()) {
            if (random.nextBoolean()) {
                client.remove(retired);
            }
        }
    }

    synchronized Dataset generate(long sizeBytes) {
        String name = session.ledger().name("data" + made++);
        return Dataset.generate(name, session.commandLine().scratch(), sizeBytes, random);
    }

    /** For work that makes, changes and removes datasets of its own. A refill waits for such work, and holds it up. */
    void withOwnData(Runnable work) {
        holding(ownData.readLock(), work);
    }

    /** Every dataset that was not removed, also those that no job will read again. */
    void refill() {
        holding(ownData.writeLock(), () -> {
            synchronized (this) {
                Parallel.forEach(session.refills().all(), 4, refill -> refill.accept(client));
            }
        });
    }

    private static void holding(Lock lock, Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
