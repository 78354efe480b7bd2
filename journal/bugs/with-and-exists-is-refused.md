# A WITH that held a correlated subquery was refused

## How it showed

A `WITH` that was used once, and had a correlated `EXISTS` or `IN` in its `WHERE`, was refused with "Failed to bind column reference".

A model that tested SQL from outside found it.

## The cause

DuckDB cannot show the plan once both `cte_inlining` and `filter_pushdown` have changed it.

## The fix

If the plan cannot be shown, the planner asks again without `cte_inlining`.
Leaving out `filter_pushdown` works too, but joins would lose their conditions. Adding `deliminator`, `statistics_propagation` or `build_side_probe_side` also works, but the planner cannot use their plans.

## The test

`QueryFormsTest.aCommonTableMayHaveACorrelatedSubquery`.

## What it costs

Each `WITH` of such a query takes an exchange.
