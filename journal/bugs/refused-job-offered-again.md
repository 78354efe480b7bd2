# A refused job could be bound later

## How it showed

Found by reading the fix for [refused removals](refused-removal-offered-again.md), in its review, and then shown in a test. The sites refused a job for want of memory, and `submit` exited 2,
which means that nothing was changed. A lying site had the signed request by then, and could have the ID bound at any time. So it was with a job on a dataset that had just been removed,
and with a dataset for which the sites had no memory.

## The cause

Sites differ in memory and must judge a peer's proposal alike. So they weigh these reasons only when a client offers a value, and the offer carries the signature.

## The fix

The client first sends an outline without a signature (`CheckOffer`): the name, and a job's dataset and numbers of tasks. If f+1 sites object, it exits 2, and no site has
anything to replay. Once the signed request has left, no refusal is reported as one: the command exits 4, and says that the request may still take effect.
That is now one rule for every request, in the client's `Register.offer`.

A job that is too large in its prepared layout is also no longer signed beside the smaller one that replaces it.

An expiry date in the request was no option. Sites have no common clock, and would judge one value differently.

## The test

`RefusedSubmissionTest` for the client, and `ObjectionScenarioTest` for the sites.

## What it costs

One more round trip, 80 ms, for each new job or dataset. A new call, so the protocol's version is 5. A job whose dataset is removed between the two calls exits 4, and 2 when it is repeated.
