# An S3 object whose key leads to a folder was left out

## How it showed

`adopt` left out `bank1//2027` beside `bank1/2027/a.csv`, without a word. So it did `x/../bank1` and `bank1/.`. A tester found it, on running processes.

## The cause

Such keys were sought in Hadoop's flat listing, under their tidied paths. A path that exists passed for an object that had just arrived, and a folder exists.

## The fix

The server's own listing is read anyway, [for markers](s3-marker-that-held-data.md). Any object in it that holds data and whose key is no plain path is refused by name.

## The test

`ObjectStoreTest.soIsAKeyThatLeadsToAFolder`.

## What it costs

Nothing.
