# On a default HDFS, a refill waited 45 s for every intact dataset

## How it showed

A model that tested recovery from outside refilled three intact datasets of 1 MB. It took 151 s, against 16 s at a local site.

## The cause

[The wait for unsynced blocks](hdfs-delivery-was-signed-for-unsynced.md) took each file that was read for new, and a refill reads all. Its memory also ended at a restart.

## The fix

Before a survey the site asks its hash memory, which is in the store (`EarlierHashing`). Files that it has, with stamps that are the same before and after the survey, start no second wait.
If the memory was written over 45 s ago, they start no first one either.

## What remains

The memory's age goes by the NameNode's clock. That never ends a wait that has begun, but a clock that is behind can shorten the wait of a site that restarts just after it has hashed a delivery.
Files with new stamps are waited for once, one dataset after another. So are files that an earlier release hashed, since its stamps on HDFS had another form.

## The tests

`WritebackTest` and `SiteFilesTest.filesCountAsHashedBeforeOnlyWhileTheyKeepTheirStamps`.

## What it costs

Up to two more listings and two reads of the hash memory for each survey, on an HDFS whose DataNodes are not known to sync.
