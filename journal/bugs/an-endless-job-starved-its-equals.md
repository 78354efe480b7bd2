# An endless job starved its equals

## How it showed

[The journal](../one-queue.md#what-remains) admitted it, and a model that followed such leads reproduced it. A streaming job whose mappers loop for ever held every core. A word count of 48 bytes, of the same priority,
had no attempt after 90 s, and `status` gave no reason.

## The cause

Jobs of one priority shared the cores only through Spark's fair pools, which hand a core over when a task ends.

## The fix

The planner's `CoreSharing` stops tasks where Spark's sharing has failed, and only there: some work has had less than an equal share for 20 s, while a job has held cores that long without ending a task.
[The engine's page](../../docs/internals/engine.md#sharing-the-cores) has the rules. The engine also tells its coordinator whose cores a job waits for, and `status` shows that.

These options were weighed by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Leave it to the queue, which defers a job that ends no task for 30 minutes | A deferral pauses nobody among equals, and a night cannot wait so long |
| Stop tasks, and let Spark hand the cores out | With one core, or between the waiting job's rounds, Spark gives them straight back |
| Take half of the cores at once | A job of one task would cost the other half of its running work |
| Turns of a fixed length | A task that is longer than a turn would never end |
| **Take one core and then double, hold the other job back meanwhile, and let its turns grow** | Chosen |

## The test

`CoreSharingTest`, and `PriorityScenarioTest.aJobSaysWhichEqualHoldsTheCores`.

## What it costs

A job whose tasks all take over 20 s can now lose running tasks to an equal, and so end later than it would have. [A later fix](equal-jobs-stopped-each-others-tasks.md) limits that loss.

An endless task cannot be told from a long one. So where a job's oldest task must be stopped, as on a site of one core, each further job waits half as long again as the one before: 20 s, 30 s, 45 s and so on.

Hashing gets only one core in this way, since the planner does not know how many it could use.
