# One object's key stopped every coordinator

## How it showed

A tester found it on running processes, with S3Proxy. A bank delivered `x/../b.csv`, and `adopt` ended all four coordinators with a `StackOverflowError`.

## The cause

Hadoop's connector lists the prefix `x/../` as the delivery's own folder, so the listing went round for ever.

## The fix

The listing follows only entries that lie deeper than their folder. `adopt` then [refuses the object](s3-key-that-is-no-path.md).

## The test

`ObjectStoreTest`, on a fake.

## What it costs

Nothing.
