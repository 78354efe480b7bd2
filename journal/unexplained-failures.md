# Failures without a proven cause

A model that searched the journal listed these. A model that mended the engine gave the verdicts, and repeated none of the runs.

| What was seen | Verdict |
|---|---|
| After a killed machine beside a liar, the sites took [157 of the allowed 180 s](outside-check.md) to be ready (seed 430711) | Still unexplained, not tried again |
| A `get` [exited 4 on a starved host](outside-check.md) (seed 2732) | Still unexplained, not tried again |
| `sites` called a replaced site `ready` [before any machine had joined](outside-check.md) | Mended, by reading: `sites` now says `not ready` without a machine |
| While a site restored a peer's output, its HDFS [refused new blocks for 14 s](hdfs-and-power-cuts.md) | Only the client's reaction is mended. The refusal is still unexplained, not tried again |
| With a site dark or wrong, [cores idle for seconds](a-night-from-files.md) after the computing. Prepared jobs [wait behind disk writes](the-waits-of-a-night.md) | Reproduced at the time. Still unexplained, not tried again |
| Without a fault, a prepared job [ran twice as many tasks](the-night-after-one-scan.md) | Still unexplained, not tried again |
| Sound executors [fell silent for seconds](paused-machines.md) in 3 of 12 jobs | The limit was raised. The silence is still unexplained, not tried again |
| A site that had lost one worker of 50 [was slow in two later jobs](suspected-machines.md), and failed a fetch | Still unexplained, not tried again |
| After a worker was destroyed, a site [reported an old part as damaged or missing](bugs/doubts-that-were-tried.md) | That the part had one replica is inferred, and the logs are gone. Not tried again |
| With one site cut off, `dataset rm` [exited 4](a-slow-quorum.md) | The waits were lengthened. What slowed the sites is still unexplained, not tried again |
| A broken shuffle folder [went unreported for two minutes](bugs/broken-folder-struck-nothing.md) | The cause is inferred, and only the test was changed. Not tried again |
| An executor [stayed alive and ran nothing](probing-machines.md) | A deadlock was mended, but is not proven to be the cause. Not tried again |
| A refused `submit` [printed gRPC's stack trace](bugs/closing-a-client-logged-a-panic.md) | The fix is unconfirmed, since the race never recurred even without it. Not tried again |
| An `adopt` of very many files [was stopped after eight minutes](ten-times-the-night.md), where later ones took under four | A busy disk is a guess. Not tried again |
| With one site dead, [nothing was acknowledged for twelve minutes](outside-check.md) (seed 61207) | A bug of the lab was mended. The seed was not run again, so the fix is unconfirmed |
| CI refused commit c6108da7 for an unnamed error in the engine's tier 2 | [Three tests ended so on a starved host](bugs/a-test-held-the-wrong-task.md), and were mended, one by an inferred cause. That any of them was CI's is not shown |

## A silent holder's map was not made again

`SilentMachineTest.aSuspectsMapsAreMadeAgainThoughItIsNeverGivenUpAndTheJobGoesOnWhenItWakes` failed once, in the whole run of 722c477b. It had passed in the two runs before, the second with the same engine.
The executor that held map 0 was stopped, and counted as silent 2 s later. The reduces were asked for on the other machine, yet no second attempt of that map was reported in two minutes.
The driver's threads were idle. Its log does not say whether the reduces had started, or whom they waited for. The cause is not known.

It did not recur in 39 runs on three crowded cores, nor in 59 more jobs in which the driver and the sound executor were paused at random for up to 3.5 s. Reading the planner, the supply of slots and the pull showed no state that would hang.
One explanation needs no bug: `kill` returns before a process has stopped, so the reduces may have got their input, and then rightly no map is made again. That takes a delay of about 0.1 s, and is a guess.
The test now waits until every thread has stopped, and a silent engine's message lists all attempts, which would settle it.
