package io.quorate.engine.task;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.DiskErrors;
import java.io.ByteArrayInputStream;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class ScratchWatchTest {
    @Test
    void aDiskThatWasFullOnlyInTheMiddleOfATaskIsTrouble() throws Exception {
        CountDownLatch looks = new CountDownLatch(5);
        ScratchWatch watch = ScratchWatch.start(
                () -> {
                    looks.countDown();
                    return looks.getCount() == 2;
                },
                new JobLog("job"));
        looks.await();
        watch.close();

        assertThat(watch.trouble()).contains("No space left on device");
    }

    @Test
    void anErrorThatIsPrintedJustBeforeTheEndIsTroubleAndOtherTextIsNot() {
        assertThat(after("sort: write failed: Disk quota exceeded\n").trouble()).isPresent();
        assertThat(after("bad line: Input/output error, File too large\n").trouble())
                .isEmpty();
    }

    @Test
    void anErrorIsFoundWhereverItIsCut() {
        String text = "a line before it\nsort: write failed: No space left on device";
        for (int cut = 0; cut < text.length(); cut++) {
            DiskErrors errors = new DiskErrors();
            assertThat(errors.inNext(Bytes.of(text.substring(0, cut)))).isEmpty();
            assertThat(errors.inNext(Bytes.of(text.substring(cut)))).isPresent();
        }
    }

    private static ScratchWatch after(String printed) {
        try (ScratchWatch watch = ScratchWatch.start(() -> false, new JobLog("job"))) {
            watch.follow(new ByteArrayInputStream(printed.getBytes(UTF_8)));
            return watch;
        }
    }
}
