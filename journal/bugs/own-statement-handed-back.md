# A site that was handed its own statement never sent it

## How it showed

In the simulation. Two sites signed their statements just as the links between the correct sites failed, so only a liar received them. Both restarted,
and the liar handed each its own statement. The job never ended. The same held for statements of a failure.

The review of commit 4742309 reported it.

## The cause

A site took a statement from anyone, if its signature was right. When it later signed the same statement again, it found nothing new in it, and did not
announce it. No peer saw a gap in its messages, so none asked.

## The fix

A site takes a statement only from its signer, or inside a certificate. No correct site ever passed on another's statement by itself.

## The test

`ReplayedStatementScenarioTest`, for a result and for a failure.

## What it costs

Nothing.
