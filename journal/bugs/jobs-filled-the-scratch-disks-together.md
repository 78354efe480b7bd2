# Jobs filled the scratch disks together

## How it showed

Four settlement jobs each fitted on the scratch disks alone. Submitted together, they filled the disks of the active sites and then of the standbys, and stayed stalled.

## The cause

Jobs were admitted by their number and their heap. No intermediate data was freed before a job ended, and no job could end.

## The fix

The engine marks the trouble of a task that lacked space. Once such a task is stuck, the site's jobs take turns. [One queue](../one-queue.md) has since taken over the turns described here.
A job gives way by being closed in the engine, which also frees the kept maps that it was using. It later starts as it would under a new engine, so no rule of voting has changed.

Admitting jobs by their size was no option, since nobody knows how much a mapper will emit. The shared order only saves time: sites may meet a full disk with different jobs open,
so a job keeps its results while it waits, and two sites can agree on it though they ran it in different turns.

## The test

`ScratchScenarioTest`: four jobs together, stripes beside a dark site, a job that can never fit, one that is nondeterministic, one that never ends, and restarts.
A full disk in the random seeds now makes jobs give way too.

## What it costs

The jobs that give way lose their work at that site, and step aside, so standbys may run them too. In the lab, four jobs of 94 tasks took 145 to 340 attempts a site each.
A new job waits for the turns, even with a deadline. A job that cannot fit holds the others up for its run and 2 minutes, ever more rarely. Alone, it keeps the disks full until it is cancelled.
A full store, or a job that only prints a full disk's error, starts turns too. The engine's `Trouble` has a new field; nothing between sites has changed.

## What is left

A tester showed on running processes that a job can forge the report of a full disk, and so suspend the others. In the simulation a sound job then takes 199 s. No cure was tried: a site cannot tell that report from a quota that only the task meets.
`ScratchScenarioTest.norDoesAJobThatOnlySaysThatTheDisksAreFull` showed it, and passes since there is one queue.

Striped jobs needed [one more rule](takeovers-outgrew-a-turn.md). A tester suspects that a lone correction can stall because the few maps that it reuses keep their whole shuffle on the disk.
That was [shown and mended later](reused-shuffle-filled-the-disks.md).
