# The engine kept a record of each retry

## How it showed

A model that mended the engine found it by reading. After 100 retries of a job's two tasks, the driver held 100 stages.

## The cause

`StageTable` found a stage by its place in three lists, so it could remove none. The stages' latest runs, failures and sizes stayed too.

## The fix

The search for stale shuffles, every 5 s, now forgets each stage that has no task, no run and no wanted output, and from which no such stage was made. A late run of a forgotten stage is refused.
A preparation keeps its stages, since it soon ends.

## The test

`EndlessRetriesTest.anOpenJobKeepsNoRecordOfStagesThatWereReplaced`. `FakeSpark` now deletes stale shuffles too, so `PlannerPropertiesTest` tries the rule in every order of events.

## What remains

One machine's name stays for each output that another machine has found damaged.
