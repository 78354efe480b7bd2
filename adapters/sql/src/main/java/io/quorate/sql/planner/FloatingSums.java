package io.quorate.sql.planner;

/**
 * A sum of doubles rounds differently in two steps than in one, and a query that compares two sums of the same values
 * must find them equal. So tasks may add up their own rows first only if no other operator could add the same values.
 */
final class FloatingSums {
    private FloatingSums() {}

    static boolean maySplit(PlanNode root) {
        return countOperators(root) <= 1;
    }

    /** A window over the totals of a GROUP BY, as for shares, adds other values than that did. */
    private static int countOperators(PlanNode operator) {
        boolean addsTotals = operator.type().equals("LOGICAL_WINDOW") && givesTotals(operator);
        return (sums(operator) && !addsTotals ? 1 : 0)
                + operator.children().stream()
                        .mapToInt(FloatingSums::countOperators)
                        .sum();
    }

    private static boolean givesTotals(PlanNode operator) {
        return operator.type().equals("LOGICAL_AGGREGATE_AND_GROUP_BY")
                ? sums(operator)
                : operator.children().size() == 1
                        && givesTotals(operator.children().get(0));
    }

    private static boolean sums(PlanNode operator) {
        return (operator.type().equals("LOGICAL_WINDOW") || operator.type().equals("LOGICAL_AGGREGATE_AND_GROUP_BY"))
                && operator.list("expressions").stream().anyMatch(AggregateCall::addsDoubles);
    }
}
