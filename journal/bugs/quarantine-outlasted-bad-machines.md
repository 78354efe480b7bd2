# A sound machine stayed in quarantine beside machines that could not work

## How it showed

A machine was in quarantine for one flipped bit, and the job needed its site. The job stalled for good if the site's other machine could not read the input, if one other erred and a third got no tasks, or if three others erred.
A tester showed the first two on running processes, and found the last by reading.

## The cause

A quarantine ends when a task has got nowhere five times on all other machines. Each check that found the input sound set that count back. And a machine that gets no tasks was never among those that had been tried. Only the last two that erred were.

## The fix

A check of the input no longer sets the count back for a task that could not read it. A machine that cannot run tasks counts as tried, and so does each on which one of the last 32 probes ran.

## The test

`BadMachinesScenarioTest.itAlsoDoesIfTheOtherCannotReadTheInput`, `itAlsoDoesIfOneOtherErrsAndOneGetsNoTasks` and `itAlsoDoesIfThreeOthersErr`.

## What it costs

A quarantine may end while input is repaired piece by piece. The machine goes back if it errs again.
