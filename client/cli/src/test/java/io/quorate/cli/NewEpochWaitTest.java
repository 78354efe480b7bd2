package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class NewEpochWaitTest extends Ticker {
    private Duration now = Duration.ZERO;

    @Override
    public long read() {
        return now.toNanos();
    }

    @Test
    void withoutATimeoutItLastsFromTheFirstFailureHoweverLateThatIs() {
        NewEpochWait wait = waitOf("north");
        now = Duration.ofHours(1);
        assertThat(wait.hasTimeLeft()).isTrue();

        now = now.plus(NewEpochWait.LONGEST);
        assertThat(wait.hasTimeLeft()).isFalse();
    }

    @Test
    void theCallersTimeoutEndsIt() {
        NewEpochWait wait = waitOf("north", "--timeout", "20s");
        now = Duration.ofSeconds(15);
        assertThat(wait.hasTimeLeft()).isTrue();

        now = Duration.ofSeconds(20);
        assertThat(wait.hasTimeLeft()).isFalse();
    }

    private NewEpochWait waitOf(String... arguments) {
        return new NewEpochWait(new CommandLine(new RefillCommand()).parseArgs(arguments), this);
    }
}
