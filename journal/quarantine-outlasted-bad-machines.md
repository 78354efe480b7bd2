# A sound machine stayed in quarantine beside machines that could not work

## How it showed

A machine was in quarantine for one flipped bit, and the job needed its site. The job stalled for good if the site's other machine could not read the input, or if one other erred and a third got no tasks.
A tester found it, by reading.

## The cause

A quarantine ends when a task has got nowhere five times on all other machines. Each check that found the input sound set that count back. And a machine that gets no tasks was never among those that had been tried.

## The fix

A check of the input no longer sets the count back for a task that could not read it. A machine that cannot run tasks counts as tried.

## The test

`BadMachinesScenarioTest.itAlsoDoesIfTheOtherCannotReadTheInput` and `itAlsoDoesIfOneOtherErrsAndOneGetsNoTasks`.

## What it costs

A quarantine may end while input is repaired piece by piece. The machine goes back if it errs again.
