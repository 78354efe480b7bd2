package io.quorate.bench.rig;

import io.quorate.client.JobRequest;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.Specification;

/**
 * All that the benchmark uses and the reference commit lacks. {@code bench/copy-to} replaces this class, so that both
 * versions meet the same faults.
 */
final class NewerApi {
    private NewerApi() {}

    static JobRequest assign(JobRequest request, Assignment assignment) {
        return switch (assignment) {
            case FOUR_SITES -> request.sharingSites(4);
            case TWO_SITES -> request.sharingSites(2);
            case ONE_STRIPE -> request.stripes(1);
        };
    }

    static int stripes(Specification specification) {
        return Math.max(1, specification.getStripes());
    }

    static boolean isReleased(MachineView machine) {
        return machine.getReleased();
    }
}
