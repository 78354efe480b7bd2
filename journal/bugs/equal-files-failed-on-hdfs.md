# Equal files could not be hashed on HDFS

## How it showed

A `dataset put` of 300 files with the same 73 KB exited 4, and again when it was repeated. The sites said that an index "does not exist".

A model that tested the clients and stores from outside found it, on running processes.

## The cause

Equal files share one index, and each hashing task wrote it. HDFS's plain rename refuses an existing target, so the store deleted the target first. The loser of that race copied straight into the final name, which the next task deleted under it.
Blobs and uploads were named in the same way, so a kill between the deletion and the rename could take a copy that the site had signed for.

## The fix

A file that is named by its content stays if it has the draft's bytes, and the draft goes. Any other file is replaced by HDFS's atomic rename. That rename alone would not do: it deletes the old file's blocks under whoever is reading them.

## The test

`HdfsFoldersTest.anEqualFileLeavesTheIndexThatIsThereAlone`.

## What it costs

When a name is already taken, both files are read once.
