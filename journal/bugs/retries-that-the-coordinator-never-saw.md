# Retries that the coordinator never saw

## How it showed

A model that tested the engine from outside found [a sort that repeated its maps](a-grouped-block-forgot-its-slices.md) for as long as it was watched. The job stayed `running`, with no reason, and no standby began.

## The cause

A coordinator steps aside once the engine has answered one task with trouble three times. The engine gave that answer only at a reduce's ninth failure to read, and then counted from zero.
So it took 27 failures of one reduce, each of which had the whole round of maps made again. The sort managed four rounds in 390 s.
Meanwhile its maps advanced, so the engine said that it was working, and a coordinator believes that for three hours.

Reading the planner for the same mistake showed three loops with no limit at all. Spark gives a stage up after four failures, but in each of them the planner made a new stage first:

- Spark cannot fetch an output, which is made again, and again cannot be fetched.
- A slow task fails on one machine after another, as one does that fits on no disk.
- Each executor that runs a task is lost.

## The fix

Two limits, past which a failure is reported as trouble, with its cause.

- **Replacements are counted by output**, however many reduces miss it. After three that have helped no reduce, the output is replaced only after a pause, which doubles from 5 s to 10 minutes.
  A site that is mended therefore still goes on by itself.
- **Failed runs are counted by task**, whatever their cause and stage. The limit is eight, and only a result resets the count.

## The test

`EndlessRetriesTest` has a case for each loop.

## What it costs

A site that loses the same output four times in a row now calls on a standby, where a fifth try might have done. After a long fault of that kind, it may wait up to 10 minutes before it replaces the output.
