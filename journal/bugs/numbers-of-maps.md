# Maps were not numbered as in Hadoop

## How it showed

IDs made as `task + n * maps` collided, and the header that map 0 writes was missing. Both results had a valid receipt. A tester found it, on running processes.

## The cause

A map's number was its split's place in the whole dataset. That counts hidden files, files that the job does not read, and the idle splits of compressed files. A file that was read twice had one number, and a script was not told the number of maps.

## The fix

A map can ask its `AdapterContext` for the dataset's files and the split size, and each adapter numbers only the maps that run. Java jobs get Hadoop's order, the longest first.
Streaming jobs keep the order of the paths, so that `cat` still copies a sorted dataset in order. Whether a file can be cut is judged by its name, as in Hadoop, and [then by its first bytes](compressed-file-without-a-suffix.md).

## The test

`ApacheHadoopIT.mapsAreNumberedAsOnHadoop` compares with the local runner. `StreamingMapsTest.onlyTheMapsThatRunAreNumberedAndCounted`.

## What it costs

Each map task goes through the list of files once, however many small files it reads. `AdapterContext` has two new methods. With `quorate.raw.input`, one map now reads a whole `.bz2` file.
