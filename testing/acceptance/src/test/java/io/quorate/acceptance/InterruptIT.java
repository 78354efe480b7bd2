package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(60)
class InterruptIT {
    /** A JVM runs the same hooks for Ctrl-C as for this signal, and a build in the background ignores Ctrl-C. */
    @Test
    void anInterruptedStartLeavesNoProcessBehind() {
        Lab lab = Lab.unstarted("interrupted");
        Command up = lab.start("lab up");
        Lab.awaitUntil("the sites are starting", () -> lab.processes().size() >= 4);

        up.process().destroy();

        assertThat(up.await().exitCode()).isNotZero();
        assertThat(lab.processes()).isEmpty();
    }

    @Test
    void anInterruptedDemoLeavesNeitherAProcessNorItsFolder() {
        Lab lab = Lab.unstarted("interrupted demo");
        Command demo = lab.start("demo");
        Lab.awaitUntil("the sites are starting", () -> lab.processes().size() >= 4);
        demo.process().destroy();
        assertThat(demo.await().exitCode()).isNotZero();
        assertThat(lab.processes()).isEmpty();
        assertThat(lab.home()).isEmptyDirectory();
    }
}
