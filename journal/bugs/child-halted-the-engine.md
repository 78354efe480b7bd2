# A job could halt every engine with a made-up outcome

## How it showed

A job's code wrote an outcome for task -1 to its JVM's pipe. All four engines exited, and again after each restart. A tester found it, on running processes.

## The cause

[The executor checked](child-spoke-for-another-job.md) only the job and the machine that an outcome named. The planner halts the engine when it meets a state that cannot be.

## The fix

The executor checks all that the planner relies on: the task, the number of attempts, and that a failure is one. The sums of an input file that a map has hashed are now the executor's own, whatever the child reports.

A second tester got round that with a forged list, which showed one attempt to the check and another to the planner. So the executor checks and passes on copies.
A third filled the heap with a short message that stood for two billion attempts, so the copying stops at the number that can be right.

## The test

`ChildServerTest`.

## What it costs

Nothing.
