# Measuring the phases of a job

Date: 2027-01-10
Status: Stands
Problem: Our tables of where the time goes came from each machine's `/proc`, gathered by hand. `explain` knew a round's first and last task, and nothing of machines.
Options: Read the machines' `/proc`; sample the tasks' threads; time every call; time only the calls that took long.
Result: The last, with the thread's processor time from the system. A slowed machine is named at a site of two and of three.

## How to measure

| Option | Verdict |
|---|---|
| Each machine's `/proc/stat` and disks | It sees the DataNode and the network too. But it cannot tell two jobs apart, nor two executors on one host, and so nothing in a lab. Not built |
| Sample each task's state from its watcher, ten times a second | Free, but a phase of a second gets ten samples. Not built |
| The thread's processor time around every call that may block | Exact, and two system calls for each cell of the exchange, of which a worker has 3.6 million. Not built |
| **The wall clock around calls to the store and the driver, and processor time only after one that took 0.1 ms** | At most one system call in 0.1 ms, and none for a quick task. The exchange already timed its own waits, so a cell reads no clock |

Time off the processor is not all blocking. On one core a task also queues behind the DataNode, so the thread's `schedstat` is read with each reading, and the waits give way where the two overlap.
What nothing explains is shown as `other`, and is not guessed at. The lab's `slow` sleeps, and appears there.

Readings ride on whatever an executor next says to the driver, so the planner knows nothing of them and a run costs no further message. The coordinator adds them up, since it outlives the engine,
and only it knows which stripes are the site's own. It keeps a row for each machine, round and stripe, and 40,000 rows in all, of at most 200 jobs. Without that second bound a coordinator grew by 1.5 KB with each tiny job, and `EnduranceIT` failed in one run of two. They are not journaled: a job on 1,000 machines would add some 100 KB for good.

## Why a machine was last

A machine's end is its waiting, plus its work over its speed. Each of the three is compared with the other machines' median, and the one that explains most of the delay is named.

- **A wrong guess:** that the slow machine is the last. With one queue it just takes less work, and a second attempt may finish its task. So a machine that is three times slower is named wherever it ended.
- Our first rule counted idle cores as waiting. One large reduce on a machine of eight cores would then be "waiting". Now a machine waits only while none of its cores has a task, or while its tasks are blocked on others.
- In the first run the last round, which is one task, fell to the slowed machine, and was called "more work". A machine that has a phase to itself is now judged by the job's other phases.

Work is counted in bytes read. A job that is slow on some records, and not on others, therefore makes a machine look slower. The shares of a machine that ends after the 90% are counted in proportion, since there is no series over time.

## The drawing

A row for each machine across all phases was the first idea. Phases overlap, in a takeover and between stripes, and 250 rows of one pixel cannot be split again. So each phase has a block of its own, sorted by the end, which also shows the tail's shape.
We looked at it with two machines in a lab, and with 250 made-up ones.
