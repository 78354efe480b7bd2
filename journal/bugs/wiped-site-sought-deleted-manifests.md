# A wiped site sought deleted manifests for ever

## How it showed

A model that read the code for losses suspected it, and it then showed in the simulation. After 30 datasets had been removed, a wiped site asked its peers for their manifests 8,736 times in 50 minutes, with no sign of stopping.
After 150, it used up its ration of refusals at the peers, and waited 178 s for the manifest of a new job's input, where after 30 it had waited 0.9 s. Nothing was lost.

## The cause

Only the journal says that a dataset was purged. Without it, the site took itself for a holder of each removed dataset whose output is still kept, and waited for the manifest in order to list the files.

## The fix

A site that has lost its journal checks a removed dataset against its own store alone. If the manifest is not there, it holds no copy.

## The test

`RemovedInputScenarioTest.aWipedSiteDoesNotSeekTheManifestOfARemovedDataset`. The first version waited for the delay with 30 datasets, and passed without the fix.

## What it costs

A site that has lost its journal and a removed dataset's manifest, but not its files, no longer recomputes output from them.
