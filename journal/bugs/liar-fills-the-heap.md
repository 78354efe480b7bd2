# One liar exhausted a coordinator's heap

## How it showed

The review of commit 4742309 found it, with one real site in a heap of 1 GiB and scripted peers. Two jobs of 90,000 maps in six stripes were bound. A liar claimed to run the second,
so the site began that too. The liar then sent four votes and a reveal on every task, and the heap was full. Three such jobs that were submitted together could do the same without a liar.

## The cause

A very large job counted as a quarter of its tasks, and a site began any job that its peers had begun, so that no two sites could wait for each other.
On tasks that the site had run, a peer was heard beyond its budget: four pledges, four votes and a reveal.

## The fix

**One limit for all jobs in memory**, by their true size, whoever began them. Sites must then agree on which jobs wait, and the register puts jobs in no order.

| Way | Verdict |
|---|---|
| Begin a second large job only on the word of f+1 peers | A correct site may have learned of it first, and the liar makes that f+1 |
| Never begin a second large job | Sites that chose differently wait for each other for ever |
| Order by ID or size | A new job would take the memory of one that has run for hours |
| **Order by the time that the client signs** | Chosen (`JobOrder`). No site has a say in it, and a running job gives way only after a race, to a wrong clock, or [once it has been deferred](job-that-passed-was-suspended.md#what-remains) |

A job that loses its memory is *suspended*: its votes stay in the journal, and it resumes as after a restart. A stalled job must not keep others out for ever, so sites *defer* it together,
as they would change views. Each asks once it has seen the stall for an allowance, or when f+1 have asked, and defers the job when 2f+1 have. The wait doubles each time.

Turns on a full scratch disk have an order of their own, which applies among the jobs in memory. A turn never waits for a job outside, and ends when its job is suspended, so the two rules cannot wait for each other.

**One result for each peer and task.** A peer keeps older pledges and votes on only 256 open tasks of a job (`OlderResults`). Elsewhere its newest are kept, after all have been counted,
so a site that is mended is still heard. Beyond its budget a peer's reveal is counted and not kept.

## The test

`HeapScenarioTest.aLiarCannotMakeASiteBeginASecondJobOfTheTargetsSize` and `theLargestJobFitsTheHeapBesideALiarThatFillsEveryBallot` failed before.
`MemoryOrderScenarioTest` and `scripts/simulate --memory` try suspension and deferral under faults. In the first case the site now begins one job, and the liar takes its heap from 369 to 682 MiB.

## What it costs

The protocol's version is 5: a request carries its time, and a heartbeat its deferrals. A suspended job computes its intermediate data again, which needs jobs of over 699,048 tasks together.
A site no longer follows its peers into a job that is too large for its own heap.
