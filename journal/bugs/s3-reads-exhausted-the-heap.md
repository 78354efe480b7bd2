# Reading from S3 exhausted the engine's heap

## How it showed

A site on S3Proxy had four cores and the documented 1 GiB of heap. An `adopt` of eight objects of 1 GiB killed its engine with an `OutOfMemoryError`, and then the next one.

A model that tested the clients and stores from outside found it, on running processes.

## The cause

Hadoop 3.5.0 reads S3 through its `analytics` stream by default, whose cache may take 2 GiB whatever the heap is.

## The fix

`HadoopVolume` asks for the `classic` stream, which caches nothing. Coordinators open their stores through the same class.

## The test

`ObjectStoreTest.anObjectIsReadWithoutACacheInTheHeap` checks the setting against a stand-in, since S3A is not in the ordinary build.

## What it costs

S3A no longer fetches ahead in parallel. What that changes on a real object store was not measured.
