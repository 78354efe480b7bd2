package io.quorate.sandbox.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sandbox.linux.Errno;
import io.quorate.sandbox.linux.Registers;
import io.quorate.sandbox.linux.Registers.Word;
import io.quorate.sandbox.linux.SystemCalls;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The keeper's own code, for a processor that this machine need not have. Only the thread's registers are made up. */
class OtherProcessorTest {
    @Test
    void aCallThatAnIgnoredSignalCutsShortGoesOn() {
        assertThatAnInterruptedWaitGoesOn("amd64");
    }

    @Test
    @ExpectedToFail(value = "Linux has decided against a restart by then", withExceptions = AssertionError.class)
    void soItDoesOnAarch64() {
        assertThatAnInterruptedWaitGoesOn("aarch64");
    }

    private static void assertThatAnInterruptedWaitGoesOn(String processor) {
        SystemCalls table = new SystemCalls(processor);
        Encounters met = new Encounters();
        Registers interrupted =
                new Registers(table).with(Word.NUMBER, table.number("semop")).with(Word.RESULT, Errno.EINTR);

        assertThat(new CutCalls(table, met).goOn(new Tracee(1, met), interrupted))
                .map(next -> next.get(Word.RESULT))
                .contains((long) Errno.ERESTARTNOHAND);
        assertThat(met.all()).isEmpty();
    }
}
