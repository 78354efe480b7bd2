package io.quorate.sql.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PlanNodeTest {
    @Test
    void aFieldThatTheCutterNeverReadRefusesThePlan() {
        PlanNode plan = PlanNode.parse(
                "{expressions: [{type: WINDOW, alias: a, distinct: false, orders: [], filters: {index: 1}}]}");
        PlanNode window = plan.list("expressions").get(0);
        assertThatThrownBy(plan::requireAllRead).hasMessageContaining("WINDOW with filters");

        assertThat(window.get("filters").number("index")).isEqualTo(1);
        plan.requireAllRead();
    }
}
