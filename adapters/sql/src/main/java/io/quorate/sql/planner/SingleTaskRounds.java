package io.quorate.sql.planner;

import io.quorate.sql.Fragment;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.SortedQuery;
import java.util.List;
import java.util.stream.Collectors;

/** The last way to save rounds: where every fragment after the scans has one task, one task runs them all as common tables. */
final class SingleTaskRounds {
    private SingleTaskRounds() {}

    /** The plan in one round, or unchanged if it has partitions. It must have several rounds. */
    static QueryPlan merge(QueryPlan plan) {
        if (plan.fragments().stream().anyMatch(each -> each.tasks() == Fragment.Tasks.EACH_PARTITION)) {
            return plan;
        }
        Fragment result = plan.result();
        List<Fragment> scans = plan.fragments().stream()
                .filter(each -> each.scan().isPresent())
                .toList();
        String source = plan.fragments().stream()
                .filter(each -> each.scan().isEmpty() && each.number() != result.number())
                .map(each -> Fragment.outputView(each.number()) + " AS MATERIALIZED (" + each.sql() + ")")
                .collect(Collectors.joining(
                        ", ", "(WITH ", " FROM " + result.query().source() + ")"));
        Fragment merged = new Fragment(
                result.number(),
                result.tasks(),
                result.scan(),
                scans.stream().map(Fragment::number).toList(),
                result.routing(),
                result.columns(),
                new SortedQuery(result.query().list(), source, result.query().order()));
        return new QueryPlan(Relation.concat(scans, List.of(merged)), plan.format());
    }
}
