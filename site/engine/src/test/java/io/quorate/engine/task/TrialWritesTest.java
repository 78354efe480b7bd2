package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrialWritesTest {
    @TempDir
    Path folder;

    /** The task has deleted its files again, so one more file can be written. */
    @Test
    void aTaskOnADiskWithFewInodesHasNoOutcome() throws Exception {
        assertThat(troubleOnADiskWithInodes(1_000))
                .hasValueSatisfying(trouble -> assertThat(trouble).contains("free inodes"));
    }

    @Test
    void aDiskWithoutALimitOnInodesIsSound() throws Exception {
        assertThat(troubleOnADiskWithInodes(0)).isEmpty();
    }

    private Optional<String> troubleOnADiskWithInodes(int inodes) throws Exception {
        String mount =
                "mount -t tmpfs -o size=200m,nr_inodes=%d tmpfs %s && echo && read end".formatted(inodes, folder);
        Process owner = new ProcessBuilder("sh", "-c", "exec unshare -rm sh -c \"$0\"", mount).start();
        try {
            assumeTrue(owner.getInputStream().read() == '\n', "this user may not mount a file system");
            try (TrialWrites trials =
                    TrialWrites.start(Path.of("/proc/" + owner.pid() + "/root" + folder), owner.pid())) {
                trials.writeWhatWasDeleted();
                return trials.trouble();
            }
        } finally {
            owner.destroyForcibly().waitFor();
        }
    }
}
