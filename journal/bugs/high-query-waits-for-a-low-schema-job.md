# A high query waited for a low query's schema job

## How it showed

A `low` query was the first on a table, beside a long `normal` job. A `high` query on that table then got no core, and exited 4 after its 90 s.

A model that checked a record of clients' requests against the promises found it.

## The cause

Queries on one table share its schema job, and that job keeps the priority of whoever submitted it first.

## The fix

A query passes over a schema job that has a lower priority and has not ended, as it passes over a cancelled one, and submits the next ID.
With the priority in the ID instead, a repeat at another priority would need a new schema job, which cannot run once the table is removed.

## The test

`SchemaPriorityTest` checks the rule, without sites.

## What it costs

A table's columns may be found once for each priority.
