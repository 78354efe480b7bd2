# A full or failing scratch disk

Date: 2027-01-05
Status: in use
Problem: a bad scratch disk on one machine should cost that machine's tasks and nothing else, and should be named. It had only been tried with injected exceptions.
Options: leave it to the probes; take the machine from all jobs at a task's first disk error; take it from that job only, and leave the rest to the probes.
Result: the last. Real disks showed three defects, of which one caused disputes, a quarantine and a takeover.

## The experiment

A lab in which site a had three workers, and 300 MB of input. The scratch folder of a1 was an ext4 file system of 500 MB on a loop device. It was filled
from outside, or shut down so that every call gave an I/O error (`EXT4_IOC_SHUTDOWN`). One run each; the timers were long (an allowance of 20 s), because the host was crowded.

| Fault at a1 | Job | Before | Now |
|---|---|---|---|
| 1 MiB free from the start | A script that writes a temporary file and ignores the error | **13 disputes, a takeover, and a1 in quarantine until an operator released it** | One task ran twice |
| Nearly full from the start, so that shuffle files fail | Settlement, sort | Right, but **no word in `explain` or `sites`** | Right, and named in `explain` |
| Filled during the maps | Settlement; the script | Not run | Right, and named in both |
| 38 MiB left as a reduce spills | Sort | Not run | One task ran twice, and is named |
| I/O errors from the reduces on, so that fetches fail too | Settlement | Right, with 20 tasks made again. **After a minute the machine vanished from `sites`, and `doctor` found nothing** | Right, with 22 made again. The machine stays listed with its problem |
| Read-only from the start | Settlement | Not run | One task ran twice, and is named in both |

A machine whose disk was emptied was back within 6 s. One whose broken disk was replaced by an empty one was back within 20 s, with a new executor.

## What changed

- **A task's disk error is told to the planner**, which avoids the machine in that job for a minute and reports why. The error is known by its text, since Java gives no number.
  Taking the machine from all jobs was not built: a disk that cannot hold one job's 5 GB serves smaller jobs well, and a job that is too large for every disk would stop the whole site.
- **A probe wants 32 MiB free.** A failing task deletes its files, so the probe's few bytes had always fitted.
- **A child's result counts only if its disk then passes the same check.** Code in the executor's JVM cannot write files, so it needs none.
- **An executor whose scratch cannot be written is never restarted.** That was the rule already, but a probe that was on its way at the wrong heartbeat overrode it. The new executors
  then died every two seconds before they could say why. We had taken the rule for tested; its test answered each probe within the same heartbeat.

## Not mended

- A script that fills a disk, ignores the error, and whose file is gone when it ends, gave a wrong output. That was [mended later](bugs/a-full-disk-was-voted-on.md).
- A disk that hangs without an error is found only by an unanswered probe, after 40 s, and its executor is ended after 70 s. A standby may start before that.
- An executor that cannot start at all is not listed, since it never speaks. The engine's log has Spark's exit code, 53.
