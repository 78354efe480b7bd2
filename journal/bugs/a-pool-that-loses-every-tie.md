# A job whose pool loses every tie gets no core

## How it showed

In a full build at a load of 450, a job of `AgainstYarnIT` passed its four minutes, and committed just after them. Eight jobs at a time shared sites of two cores.
At one site, 11 other jobs had the cores in turn, most of them younger, and this one ended no task.

## The cause

Spark gives a free core to the pool with the fewest running tasks, and breaks a tie by the pools' names. Ours are `job-0` to `job-31`, in turn, so `job-9` loses to every other.
`CoreSharing` steps in only against tasks that last 20 s, and its test assumed that the oldest job wins a tie. With the tie turned round there, a job does not end in 15 minutes; otherwise it takes under four.
That this is what struck in the build is inferred: the log does not name the pools.

## Not fixed

| Option | Why not yet |
|---|---|
| More pools, named in order | Spark never forgets a pool, and the job before each wrap would wait even longer |
| Have all younger jobs make way for one that is starved | Not built. It must not idle the machines that the starved job may not use |

## The test

`CoreSharingTest.evenIfItsPoolLosesEveryTie`, which is expected to fail.
