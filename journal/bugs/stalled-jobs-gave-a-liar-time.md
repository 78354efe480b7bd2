# Stalled jobs gave a liar time

## How it showed

Tiny jobs took 110 to 128 s beside one site that stalled and trickled. A tester found it, on running processes.
In the simulation, a tiny job beside six stalled ones took 56 s when one site withheld its statement.

## The cause

A site that is active in n jobs is timed by a clock n times as slow, since the jobs share its cores. Stalled jobs counted too, and each added 8 s.

## The fix

A job no longer counts once it has stalled with every standby running. One that has a standby left still does, since it may only be waiting for a correct site's cores.

## The test

`StandbyScenarioTest.stalledJobsGiveALiarNoMoreTime`.

## What it costs

Nothing without faults, where no standby runs.

## What remained

Jobs that all waited for the same liar still slowed each other's clocks. [That was mended later](allowances-added-up.md).
