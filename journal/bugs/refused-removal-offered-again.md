# A refused removal was offered again

## How it showed

A client with the role `submit` ran `output rm`, which exited 2. Later it was given `operate`. One lying site had kept the signed request and offered it again,
and every site deleted the output. `dataset rm` and `cancel` had the same hole.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

A signature never expires, and sites judged a request only by the role that its client had when it was offered.

## The fix

A request that takes `operate` says that it was signed under that role (`as_operator`), and sites support no other. The client's own copy of the federation's file
may be out of date, so it asks the sites for its role, and sends the request only once a quorum has confirmed it. So a request that exits 2 has never left the client.
If the sites refuse it after all, because a role changed in that moment, the command exits 4 and says that it may still take effect.

`put`, `adopt` and `submit` offer a request only after 2f+1 sites have served a call that takes the role `submit`.
Their other refusals have [a fix of their own](refused-job-offered-again.md).

Only a site that is asked to support a value judges authority. Older decisions and receipts, which name no role, verify as before.

## The test

`ChangedMembersTest.whatAClientSignedBeforeItBecameAnOperatorGainsNothingByThat` for the sites, and `DestructiveRequestTest` for the client.

## What it costs

One more round trip for a removal or a cancellation. `Request` and `SiteView` each have a new field, so an older release cannot verify the receipt of a job that
an operator cancelled for another client. A removal that was still undecided at the upgrade must be repeated.
