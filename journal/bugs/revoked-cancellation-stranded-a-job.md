# A revoked client's cancellation left a finished job without an outcome

## How it showed

A model that tried suspected losses saw it in the code, but could not bring it about on real processes, where the sites still held each other's values. A scripted scene on the real register showed it.
Every site offered a job's result while the register's messages were lost. A cancellation then reached every site, and its client was revoked. The outcome was never bound.

## The cause

A site has one candidate for a name, and a later offer replaces it. The cancellation was withdrawn with its client's rights, and a job offers its result only once.

## The fix

A site keeps a displaced candidate that rests on no client's request, and proposes it again when its successor is withdrawn. After a restart the job offers its result anew, as before.

## The test

`RevocationTest.aResultThatTheRequestDisplacedIsProposedAgain`.

## What it costs

One more value in memory for an open outcome that has both a result and a cancellation.
