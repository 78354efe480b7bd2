# `prune` trusted the client's clock

## How it showed

A model that tested the operator's tools from outside ran `prune --older-than 90d --remove` on a machine whose clock was a year ahead. A result and its dataset that were seconds old were deleted at every site.

## The cause

Only the dates of decisions came from the sites. The present, from which the age was counted, was the client's own.

## The fix

Each site now tells the time along with its dates, and the client takes the (f+1)th latest. A correct site's clock has reached that time. A date is still the (f+1)th earliest, by which a correct site knew of the decision.
So f wrong clocks can only make things seem younger. With fewer than f+1 answers, `prune` exits 4.

## The test

`PruningTest`, whose sites' clocks are decades behind the client's, and one of them a year ahead of the others.

## What it costs

One more round trip for `prune`, and a new field in `DatesReply`. In the Java client, `olderThan(Duration)` replaces `expiredBefore(Instant)`, which invited the same mistake.
