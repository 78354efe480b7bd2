# A job that hangs took long to fail

## How it showed

A job whose task hangs at every site took over an hour to fail with the default task limit of 10 minutes: 73 minutes in the simulation, and more on real engines,
which confirm a hang in a fresh JVM. The developers had noted it, and the review of commit 4742309 listed it.

## The cause

A hang needs 2f+1 sites, and each must see it three times. The standby began only when the active sites had had all three tries, and an allowance of 40% had passed as well.

## The fix

A site steps aside once a task has hung there twice, and keeps trying. So the standbys begin after two limits, and the job fails after five.

Two faster rules were rejected. Stepping aside at the first hang would let one bad machine start the takeover of a whole night. Voting after two hangs would weaken
what protects a sound job from a failure, which is final.

## The test

`HangScenarioTest`.

## What it costs

A site at which one task hangs twice and then succeeds has caused a takeover. It was two task limits late by then.
A hanging job still takes 50 to 70 minutes to fail. Lower `engine.task_limit` for less.
