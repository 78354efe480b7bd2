# A purge took the repairs of a dataset that stayed

## How it showed

By reading, and then in a test. Two datasets shared a file, and one was removed while the other's manifest was damaged, or its DataNodes were down. The purge deleted the shared file's index
and repaired chunks. No result was wrong, but the site had to hash the file again, and to fetch those chunks from its peers again.

The developers found it while they checked earlier fixes.

## The cause

A manifest that could not be read counted as one without files. Since an unreadable blob counts as damaged, a short outage of a DataNode was enough.

## The fix

If any of its manifests is damaged, a purge deletes the upload but no index or repair. The tidying of leftovers had this rule already.

## The test

`SiteFilesTest.aPurgeKeepsTheRepairsOfADatasetWhoseManifestIsDamaged`.

## What it costs

The removed dataset's indexes and repairs then stay until they are deleted as leftovers.
