# Sites took a new federation file that voided a receipt

## How it showed

A tester found it on running processes. A job committed between `federation replace-key` and the sites' restart. Three sites started with the new file, where the guide promises a refusal. The
job's result could no longer be fetched or verified.

## The cause

A site checked only that its proof of each decision still held. That proof did not need the former key, since that site's precommit had come last. But the outcome held its statement.

## The fix

Every decision in the journal must be listed in the new file.

## The test

`KeyChangeTest.norOnOneThatLeavesOutADecisionWhoseProofNeedsNoFormerKey`.

## What it costs

After any decision between `replace-key` and the restart, the file must be made again.
