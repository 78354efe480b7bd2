package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadingDrillTest {
    @Test
    void itGivesWayBetweenTwoReadingsAndLeavesNothingBehind(@TempDir Path folder) throws IOException {
        AtomicInteger asked = new AtomicInteger();

        ReadingDrill.run(new LocalVolume(folder), () -> asked.incrementAndGet() > 2);

        assertThat(asked).hasValue(3);
        assertThat(folder.resolve(StorePaths.DRAFTS)).isEmptyDirectory();
    }
}
