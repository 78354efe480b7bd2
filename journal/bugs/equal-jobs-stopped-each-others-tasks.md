# Equal jobs stopped each other's tasks

## How it showed

A model that tested [the fix for endless jobs](an-endless-job-starved-its-equals.md) from outside found it. Two sound jobs of one priority each had one map of 50 s, on sites of one core.
After 205 s neither was committed. Before that fix, both were committed in 132 s. No release had the bug.

## The cause

`CoreSharing` took any job that had ended no task for 20 s for an endless one, whatever it had seen of either job's tasks. So the two stopped each other after 20, 30 and 45 s.
A job's turn also fell back to 20 s whenever it ended a task, so every task paid that price again.

## The fix

`CoreShare` remembers how long its job has needed to end a task, and how old the task was that it lost with a turn. A job loses cores only once it has ended no task for twice as long as either job has needed,
and for four times the age of the task that the waiting job lost. A new job knows neither, so it still takes a core from an endless one after 20 s.

A first attempt always counted the holder's own tasks. `aLongTaskEndsThoughSmallJobsNeverStopComing` then failed: Spark gave the one core straight back to the long job, so a small one waited out task after task.
So the holder's own tasks no longer count once the waiting job has been passed over in that way.

These options were weighed by reasoning, and not built.

| Option | Verdict |
|---|---|
| A longer first turn | It only moves the bug to longer tasks |
| Turns that grow faster | Each further small job would wait much longer beside an endless one |
| Learn only from tasks that have ended | Jobs of one task would gain nothing |

## The test

`CoreSharingTest.equalJobsWithLongTasksLoseLessThanATaskEach` and `aJobThatHasEndedALongTaskLosesLittleToShortOnes`.

## What it costs

A job that ends a long task and then loops keeps its cores for twice that task's time. A job that loses its oldest task to an endless one waits four times that task's age to get the core back.

A job with long tasks can lose 20 s of each to a job with short ones that has been passed over.

Until a job has ended a long task, it cannot be told from an endless one, so it can still lose its first long tasks.
