# Sites took a new federation file that voided a receipt

## How it showed

A tester found it on running processes. A job committed between `federation replace-key` and the sites' restart. Three sites started with the new file, where the guide promises a refusal. The
job's result could no longer be fetched or verified.

## The cause

A site checked only that its proof of each decision still held. That proof did not need the former key, since that site's precommit had come last. But the outcome held its statement.

## The fix

The site also verifies each job's receipt under the new file.

The first fix demanded that the file list every decision. A second tester found that a site could then not go back to the former file, as the guide advises.

## The test

`ChangedMembersTest.aSiteWillNotStartOnAFileThatVoidsAReceipt`, and `KeyChangeTest.aSiteThatTookTheNewFileCanGoBackToTheFormer`.

## What it costs

The first start with new keys verifies every receipt once. That was not timed.
