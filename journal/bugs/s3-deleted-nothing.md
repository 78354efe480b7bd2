# On some S3 servers nothing was ever deleted

## How it showed

A tester found it on running processes, with S3Proxy 2.6.0 and the documented settings. `output rm` and `dataset rm` were acknowledged, and the files stayed.

## The cause

Hadoop's connector deletes a folder with a bulk request, which that server refuses.

## The fix

Objects are deleted one at a time, unless the site's file sets `fs.s3a.multiobjectdelete.enable`.

## The test

`ObjectStoreTest.aFolderIsDeletedWithoutBulkDeletion`, on a fake.

## What it costs

One request for each object. It was not timed.
