# A quarantine outlasted the site's other machines

## How it showed

Only sites a and b can compute. Machine b1 is in quarantine for a passing error, and b2 and b3 have full disks. Machine b1 was never released, and the job stalled for good.

The author of [the fix for spent guesses](spent-guesses-stalled-a-job.md) found it in the simulation, by trying that case with three machines. It is older than the budget for guesses.

## The cause

Machines are released when a task is stuck on all that are left. But a task remembered only the last machine on which it had met trouble, so two such machines took turns for ever.

## The fix

A stuck task remembers every machine whose last probe met trouble. After trouble, the next probe avoids them all. When no other is left, the quarantine ends.

## The test

`BadMachinesScenarioTest.aMachineInQuarantineGetsAnotherChanceIfAllOthersHaveFullDisks` stalls without the fix.

## What it costs

Nothing unless a task is stuck. Probes come twice a minute, so a large site takes half a minute for each such machine before it ends a quarantine.
