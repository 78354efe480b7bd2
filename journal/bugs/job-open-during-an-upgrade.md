# A job that was open during an upgrade got a wrong result

## How it showed

A tester found it on running processes. All sites were stopped in the middle of a striped job at commit 4742309, and started with a later build. The job committed 3,066 lines for 3,000
accounts, and its receipt verified.

## The cause

The later build cuts a user's stripes elsewhere. It kept the stripes that were certified, and computed the others. The protocol's version kept unlike sites from talking to each other, but
not a site from reading its own older votes.

## The fix

A site notes the protocol's version with each job that it learns of (`Upgrade`). It does not start if an open job has another version, or none. A note for the whole journal would have missed
a return to the former release in between. A coordinator also no longer adopts an engine of another version.

## The test

`UpgradeTest`, also on a real coordinator and journal. The tester's case was run again by hand, since it needs two builds.

## What it costs

One small entry in the journal for each job. All jobs must end before the protocol's version changes. A site that was down when a job ended must learn of that before its peers are upgraded,
or start without its journal.
