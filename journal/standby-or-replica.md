# A standby, a deadline, or a third replica

## The problem

A standby has to redo the whole job, so a site that goes dark late costs two runs and the time to notice: 19.9 s against 9.07 s
for 16 GiB, or 2.2 runs. Time can be bought by starting a third site sooner. All three ways are in the code, so there is no
rejected commit; the question is which is the default.

## The figures

Commit `6fd96e0`, an ordinary night of 4 GiB, 4 cores a site, Spark clusters, with another benchmark on the machine's other half
(`bench/results/faults.txt`). The site goes dark at 80% of the fault-free time, and the deadline is twice that time. These are
the second and third rounds: in the first the JVMs were not warm, and the fault came after the work was done.

| | No fault, s | No fault, core-seconds a GB | Attempts a task | Site dark, s |
|---|---|---|---|---|
| A standby | 6.44, 6.08 | 10.0, 9.42 | 2, 2 | not run in this setting; 2.1 runs in the standard one |
| A standby whose JVMs are cold | | | | 23.1, one run |
| `--deadline` (12.9 s and 12.2 s) | 6.66, 6.17 | 10.9, 10.4 | 2.12, 2.08 | 10.4, 11.0 |
| `--replicas 3` | 7.13, 6.30 | 16.7, 14.9 | 3.00, 2.99 | 5.77, 6.92 |

Garbage in the last task cost three replicas nothing either: 7.18 and 6.40 s.

## The choice

The standby stays the default. A third replica removes the fault's cost altogether, for about 60% more CPU on every night. A
deadline of two runs cost 10% more, since the standby starts shortly before the end and is then not needed, and it was met both
times. That is the option for a job with an hour by which it must publish.

## What we had not expected

A cold JVM costs more than noticing the fault does. Sites take turns at being active, so a standby is normally warm, but not after
a restart or a new release of the job, which is when faults are likeliest. Having the first standby run a few maps and a
reduce of each new job would hide that, and would break the rule that standbys run nothing. It was not built. At the target's
minutes a run, these seconds do not matter.

Timing a fault as a share of the last fault-free run misses when that run was slow. The count of attempts shows such runs; the
benchmark does not yet repeat them by itself.

## Measured again, in the standard setting

Commit `bf90932`, three runs each (`bench/results/main-number-bf90932.txt`). The site now goes dark in place of its last vote, which cannot come too late, and the benchmark sets apart any run whose fault did.

| | No fault, s | No fault, core-seconds a GB | Attempts a task | Site dark, s |
|---|---|---|---|---|
| A standby | 7.83, 8.15, 8.69 | 6.98 | 2 | 16.9, 16.0, 16.0 |
| A standby that has only [rehearsed](warming-up.md) | | | | 16.9, 18.4, 18.8 |
| `--deadline` of 1.6 runs | 8.67, 8.68, 8.88 | 9.23 | 2.48 | 12.1, 13.1, 12.6 |
| `--replicas 3` | 9.26, 9.10, 9.47 | 11.5 | 2.97 | 9.65, 8.69, 9.59 |

The choice stands. The three lie on one line: each second saved in the worst case costs about 10% more CPU on every night. With the standby's head start the default
takes about two runs, so only a shorter deadline than that buys anything.
