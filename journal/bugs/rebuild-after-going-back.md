# A store that 0.1.0 had run last passed for whole

## How it showed

A model that tested the operator's tools found it. The sites ran protocol 7, and went back to 0.1.0, which bound a dataset and cancelled a job. Then all journals were lost.
The rebuild ended, and both names could be bound again.

## The cause

Release 0.1.0 stores no decisions, and leaves the store's head as it is. The rebuild took that head for proof that nothing was missing.

## The fix

[No earlier release starts on this one's journal](going-back-voided-results.md). That does not help a store that has gone back already, so heads now have other file names, and a head under a former name makes the store not whole.
A site that is upgraded with its journal first saves every decision, then writes its head, and then deletes the former ones. Protocol 7 so finds no head in a newer store, and rebuilds nothing from it either.

Looking for what 0.1.0 had left in the store was considered, so that stores which never went back would count. It cannot work. A removal, or a cancelled job with a known jar and dataset, writes nothing to the store,
so the two stores can be equal byte for byte. Only the operators know, and they say so with `site rebuild --accept-old-stores`.

## The tests

`RebuildScenarioTest.norIsOneOfAnEarlierReleaseUntilTheOperatorsVouchForIt` and the one after it, and `DecisionFilesTest.theHeadOfAnEarlierReleaseIsReadAndMarksTheStoreUntilItIsDeleted`.

## What it costs

Sites that lose more than f journals under protocol 7, and rebuild with this release, need that option.
