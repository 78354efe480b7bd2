# One queue, with priorities

## The problem

A tester ran the night as a clearing house would. Two ad-hoc jobs took the settlement from 10 s to 156 s, and it ended only when they were cancelled.
Spark's fair pools hand out a core only when a task ends, and nothing stopped a task.

Three mechanisms also decided which job waits, each with an order of its own: places by arrival, memory by the client's time, and turns on the scratch disks by
the size of the input. Two of them had their own rule for a job that stands still, and each had a known issue. A job that had stalled stayed last for good. A job
that only said that a disk was full kept the others waiting for two minutes at a time.

## The design

[One order](../docs/internals/protocol.md#the-queue) serves cores, scratch space and memory, and one rule moves a job that stands still. What a job loses depends only on what
the job ahead lacks.

| How to take the cores | Verdict |
|---|---|
| Weights for Spark's pools | They stop no task, and the tester's tasks did not end |
| Close the lower jobs in the engine | It needs no new code there. But every `prepare` would cost them all their intermediate data |
| Have Spark kill the tasks | Spark retries them, and the run loses the outputs of its earlier maps, which may have been voted on |
| **Stop the runs as speculation does, and withdraw the stages** | Chosen. A run ends well and keeps its finished maps. Executors hear of it with their heartbeat, within 0.6 s |

| Where a lower job pauses | Verdict |
|---|---|
| Only where and while the higher has tasks | No core idles. But a standby would need a peer's word for why that peer lags, and each gap between rounds would start tasks only to stop them |
| **At every site, while the site itself sees the higher advance** | Chosen. The pause and the stopped clock are one decision. A small `normal` job leaves cores idle that a `low` one could use |

| What becomes of a job that stands still | Verdict |
|---|---|
| Each site moves it alone | Right for cores, where a wrong guess costs some running tasks. Sites that differ on memory wait for each other for ever |
| It gets a new time of submission | Later jobs no longer pass it. But a night that stalled once would stay behind a greedy job |
| **Sites count its moves: odd ones defer it, and even ones bring it back** | Chosen. It uses the message and the record that deferrals had |

These options were weighed by reasoning; only the chosen ones were built. A job that gives up its scratch space could also have left the memory, which would
have saved a state. It would then neither vote nor say that it steps aside, and one site's full disk would cost each job an allowance.

## Wrong guesses

- That `submit` was enough. Listing and hashing a folder are Spark's tasks too, so `prepare` and the commands that make a dataset need a priority.
- That a job which gave way could forget why it was stalled. `status` then said nothing of the full disk. The reason now stays until a task is agreed.
- That every task stops. A Java mapper that is busy with one record does not, and three pauses would have left enough threads for the executor to restart itself during the night.
  Such a job now moves to child JVMs.

## What remains

- A job that is first in the queue and only says that a disk is full still makes later jobs drop their data. It is then deferred.
- Equal priorities share Spark's pools as before, so a job whose tasks never end starves its equals.
- Hashing at a lower priority is not paused. It shares the cores with the night.
- Calls of `prepare` on one folder take turns, whatever their priorities.
- A paused stage's remaining batches each cost Spark an empty task. That was not measured at thousands of cores.
- Lower jobs finish only if the higher leave them the time for their longest task.
