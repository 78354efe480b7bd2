# One huge file halted every engine

## How it showed

`prepare` of a night with a sparse file of 3,300 GiB halted the engine of every site as soon as its first map ended. All kept maps were lost, and the work of every running job.

The review of commit 4742309 reported it.

## The cause

The engine joins the sums of a file's chunks, 40 bytes for each 64 KiB. It made room for all of them at once, inside the planner, where any error halts the process.

## The fix

Every survey refuses, by name and before it reads anything, a file whose sums would take more than a sixth of the engine's heap, or 1 GiB. A preparation takes memory for sums only as they arrive.

## The test

`SurveysEngineTest.aFileOfTerabytesIsRefusedByNameAndTheEngineLivesOn`, and `FileSumsTest`.

## What it costs

One file may have about 270 GiB for each GiB of the engine's heap, and 1.6 TiB at most. A longer one must be delivered in several files. The size of a night is not limited.
