package io.quorate.bench.rig;

import io.quorate.client.JobRequest;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.Specification;

/**
 * All that the benchmark uses and the reference commit lacks. {@code testing/bench/copy-to} replaces this class, so that both
 * versions meet the same faults.
 */
public final class NewerApi {
    /** The maps that sites would keep of every night do not fit on one host's disk. No run reuses any. */
    static final String LAB_OPTIONS = " --set engine.keep_size=1K";

    private NewerApi() {}

    static JobRequest assign(JobRequest request, Assignment assignment) {
        return switch (assignment) {
            case FOUR_SITES -> request.sharingSites(4);
            case TWO_SITES -> request.sharingSites(2);
            case ONE_STRIPE -> request.stripes(1);
        };
    }

    public static void separateSplits(JobRequest request) {
        request.separateSplits();
    }

    static int stripes(Specification specification) {
        return Math.max(1, specification.getStripes());
    }

    static boolean isReleased(MachineView machine) {
        return machine.getReleased();
    }
}
