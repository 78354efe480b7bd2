# A stripe key of varying length failed a sound job

## How it showed

A job of two rounds was striped by the first field of `ACCOUNT|CURRENCY`, with accounts 1 to 200. It failed in six stripes, and was right in one.
A model that tested the engine from outside found it.

## The cause

Earlier rounds place a key by its stripe key, and the last by the whole key. `3` is below the cut `39`, and `3|EUR` is above it.

## The fix

The two agree unless the stripe key is a shorter beginning of a cut. So if a round has a `stripedBy` of its own, `JobSample` shortens the cuts: to the length of the first round's `StripeKey.Within`, or else, if the sampled keys vary in length, to the first byte in which they differ.

The first attempt did so in every job of several rounds. That also coarsened the stripes of jobs that keep their whole keys, which `StripedEngineTest` showed.
Without such a function a reducer may still add fields to its key. So the cuts of such a job of several rounds are shortened too, but only if one sampled key begins another, and the stripe key is not the whole line. Without the last condition, one odd line put all others into one stripe, and `StripedEngineTest` failed again.

Rejected, by reasoning:

- Cuts as long as the shortest sampled key. Among 300,000 accounts the sample lacks those of one digit.
- Placing the last round's keys by their stripe key too. The parts would no longer join in the order of one stripe.
- Looking at the byte after the stripe key in the earlier round's key. The last round's key may end there, or have another separator.

## The test

`FirstFieldStripesTest`.

## What it costs

Such a job's stripes are less even: decimal numbers leave ten places to cut. The built-in jobs' cuts are unchanged.

## What remains

A stripe key that is shorter than any in the sample can still begin a cut: an empty field, or one short account among many of one length. And a job that is striped by whole lines keeps its cuts whole, though a reducer may add to them. The job then fails, and says to return the separator too.
Only a single stripe is safe against that, which would take the stripes from every such job.
