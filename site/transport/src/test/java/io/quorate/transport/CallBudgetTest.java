package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CallBudgetTest {
    private final CallBudget budget = new CallBudget(100);
    private final List<String> hungUp = new ArrayList<>();

    @Test
    void whoeverHoldsMostMakesRoomForAModestClient() {
        assertThat(List.of(open("greedy", 20), open("greedy", 40), open("busy", 40)))
                .allMatch(Optional::isPresent);

        CallBudget.Claim modest = open("modest", 5).orElseThrow();
        assertThat(hungUp).containsExactly("greedy 40");
        budget.add(modest, 30);
        assertThat(open("newcomer", 10)).isPresent();
        assertThat(hungUp).containsExactly("greedy 40", "busy 40");
    }

    @Test
    void whoeverHoldsMostWaitsForItsOwnCallsToEnd() {
        CallBudget.Claim first = open("greedy", 60).orElseThrow();
        assertThat(open("modest", 30)).isPresent();

        assertThat(open("greedy", 20)).isEmpty();
        budget.close(first);
        assertThat(open("greedy", 70)).isPresent();
        assertThat(hungUp).isEmpty();
    }

    @Test
    void aCallThatWasHungUpOnIsNotGivenBackTwice() {
        CallBudget.Claim swollen = open("greedy", 10).orElseThrow();
        budget.add(swollen, 100);
        assertThat(hungUp).containsExactly("greedy 10");
        budget.add(swollen, -100);
        budget.close(swollen);

        assertThat(open("greedy", 101)).isEmpty();
        assertThat(open("greedy", 100)).isPresent();
    }

    private Optional<CallBudget.Claim> open(String client, long bytes) {
        return budget.open(new Caller(client, Caller.Kind.CLIENT), bytes, () -> hungUp.add(client + " " + bytes));
    }
}
