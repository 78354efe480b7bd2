# A test held the wrong task

## How it showed

CI refused commit c6108da7 for an error in the engine's tier 2, and its log did not name the test. A model that sought the cause ran that tier in eight JVMs on six cores.
Two of 219 tests ended in an error, with the same empty message from Surefire as in CI: [one for a fault of the engine](engine-ended-before-its-executor-came.md), and `UnreportedOutputTest` with "the engine is silent".
The second was new since CI had last passed. Which test failed in CI is not known.

## The cause

The test held whichever task next succeeded in an executor, and meant a reduce. But a task tells the engine of its output before it tells Spark, so a task of the round before could still be on its way.
That one was then held for good, and the reduce never started. In the failed run the fault was used up, and a stage of maps and one of reduces were both waiting. With 1.5 s of delay before each task's success, the test hung in the same line.
If the empty task that ends a stage was held instead, the test passed without its fault.

## The fix

The fault now marks a task as it starts, and only one of the job's own. A reduce first shows that Spark has ended the round before. The test passes with the same delay.

`Rig.kill` also listed the descendants of processes that had long ended. Where numbers are reused within a minute, those can be a stranger's. That was found by reading, and it now kills only for a living process.

## Two more tests

In one of four such runs, `HarmfulTaskTest.takesNeitherAKilledEngineNorAKilledChildForAFailure` ended with "the engine is silent". It held one of two reduces, and killed every child of the engine. Only one reduce ran again, and the engine then had no stage.
Probably the other's sandbox was being built, and its task was reported as trouble, which a coordinator would retry and the test does not. That is inferred: 18 repeats did not show it. The test now holds both reduces, and `Rig` names the troubles that preceded a silence.

`DynamicAllocationIT` asked `sites` as soon as no executor had a process. The engine hears of that 5 s later, and the test failed so in two runs. It passed once on the refused commit, whose logs show the same delay. It now waits for the report.
