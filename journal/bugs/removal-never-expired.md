# A liar could have a removal take effect at any later time

## How it showed

A model that read the journal listed it. In the simulation, a liar offered a removal two hours after its client had given up, and the dataset was deleted.

## The cause

Nothing in a signed request said when it was signed.

## The fix

| Option | Verdict |
|---|---|
| An end by the client's clock | One wrong clock makes a request last for years, or refuses every one |
| An end by the median of the sites' wall clocks | A site whose clock is off could support no removal |
| Each site refuses an old request, and no more | A liar shows it to two sites just in time, keeps the polka or its own precommit, and completes the decision later. Any grace only moves that edge |
| **Each site judges by its own running time, and the sites bind the verdict under a name of the request's own** | Chosen |

Whether a request came in time is itself a question for consensus. Since every site comes to support *late*, that name is bound as soon as a quorum is in touch, and nothing is left for a liar to complete.
[The register](../../docs/internals/register.md#requests-that-expire) has the rules. `Timeliness` has the code.

The same change mends a lead that had not been tried. If a pruning client was revoked after *expired*, the removal lacked authority, so the dataset could be neither read nor removed. A role now counts only for the first decision on a request.

## What remains

Requests without moments stayed valid, and jobs and datasets named none. [Since then](../wrong-results-that-stay.md#the-nine-that-could-be-mended) the former are refused, and a job that supersedes another names moments too.
Any other job or dataset can still be bound late. It deletes and replaces nothing, and is what its client asked for under that name. A second binding would delay every night, and was not built.

## Two attempts at what remains

A model that mended the protocol built both in the simulation, and kept neither.

**A job names moments, and each site supports it for two minutes,** with no second binding. A fresh job was bound, and one of 125 s was not. But it failed on both sides:

- The register's messages were cut for ten minutes, 20, 40, 60 or 80 ms after the offer. Each time the job was bound after the cut, long after its end, since a value with a polka must stay supportable. A liar can keep such a polka.
- One site restarted after the signing and another was down. The job was not bound in 60 s of offers. Its client would have to sign again, and it signs before it uploads the code.

So only a second binding can end a job's request. No promise asks for that: P45 holds, P62 says that a timeout never ends a job, and exit 4 says that the request may yet take effect.

**A site supports no removal or cancellation without moments,** unless it has a polka. The old removal then took no effect.
The simulation's client signs all of its removals without moments, so it had to be taught them. With that, 120 other tests were as before, among them 360 seeds.
But each seed that removes or cancels becomes another run: the pinned seed of `aRebuiltSiteWithDamagedInputBecomesReadyBesideALiar` no longer showed its bug. The rule needs those seeds found again first.
And by reading, it leaves a gap: a request that two sites had prevoted before the upgrade would stay open, for a liar to complete, whereas today the sites finish it at once.

## The tests

`OldRequestScenarioTest`, `ChangedMembersTest.aPruningThatWasDecidedIsFinishedThoughItsClientIsRevoked`, and `DestructiveRequestTest`.

## What it costs

A removal or a cancellation takes one more binding and one more lookup, and waits 0.3 s for a site that is silent. Each leaves one more name in every coordinator's memory.
If sites restart during one, or [one is slow beside a fault](slow-site-beside-a-fault-stopped-removals.md), it can take over ten seconds more. An earlier release cannot read a request with moments, so it cannot verify the receipt of such a cancellation.
