package io.quorate.coordinator;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.quorate.coordinator.core.CoreLoop;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Federation;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator to raise the heap before the site refuses work for lack of it. */
final class HeapWatch {
    private static final Logger LOG = LoggerFactory.getLogger(HeapWatch.class);

    private final HeapBudget heap;
    private final LongSupplier permanentBytes;
    private final AtomicLong lastSeenBytes = new AtomicLong();

    /** @param permanentBytes is asked on the core thread */
    HeapWatch(HeapBudget heap, LongSupplier permanentBytes, MeterRegistry metrics) {
        this.heap = heap;
        this.permanentBytes = permanentBytes;
        Gauge.builder("quorate.heap.names.ratio", () -> lastSeenBytes.doubleValue() / heap.permanentBytes())
                .description("The share in use of the room for datasets and ended jobs. At 1, new ones are refused")
                .register(metrics);
    }

    void look(CoreLoop loop) {
        var unused = loop.read(core -> permanentBytes.getAsLong()).thenAccept(lastSeenBytes::set);
    }

    void warnOfASmallHeap(Federation federation) {
        long neededBytes = heap.heapBytes(federation.sites().size(), federation.faults());
        if (heap.equals(HeapBudget.LEAST)) {
            LOG.warn(
                    "the heap is too small for even the lowest limits, which need {} MiB in this federation;"
                            + " raise -Xmx in QUORATE_SITE_OPTIONS",
                    neededBytes >> 20);
        }
    }
}
