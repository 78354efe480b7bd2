# A full folder of HDFS stopped all input

## How it showed

With HDFS's limit on a folder's entries lowered to 300, the third dataset of 110 files could not be bound: `indexes/` was full, at all sites alike. At the default of 1,048,576, that is the sixth dataset of the largest documented size.

A model that tested the clients and stores from outside found it, on running processes.

## The cause

One folder has an entry for each input file of all datasets. So have those of checksums and repairs; `blobs/` has one for each shipped file, and `outputs/` one for each job.

## The fix

`OverflowingVolume` puts what HDFS refuses for that reason into 65,536 shards under `quorate-overflow/`, and looks there for whatever is not at its usual path.

The other option was to shard these folders always. Existing stores would still need both places to be read, or a migration of a million renames, and a folder that is already full cannot even take its shards.
It would also have changed local and object stores, which have no such limit. With an overflow no store changes until it would have failed.

## The tests

`HdfsFoldersTest`.

## What it costs

On HDFS, a lookup of a missing file, a listing and a deletion in those folders each take one more call. Each write to a full folder is refused first, which the NameNode logs.
`quorate-overflow` can no longer be a dataset's root. Earlier releases do not look there.

`uploads/` and `hashed/` have one entry for each dataset, and do not overflow: a coordinator would need 32 GiB of heap to keep that many. One folder of one uploaded dataset is also still bound by HDFS's limit.
