# An object whose key is no path was left out of a dataset

## How it showed

A tester found it on running processes, with S3Proxy. A bank delivered `bank2//b.csv`. `adopt` bound the other two files at every site, and the job committed without that bank's lines.

## The cause

The store was listed folder by folder, and Hadoop's connector drops a prefix with an empty name or a dot.

## The fix

On any store but a local one and HDFS, a delivery is also listed flat (`UnreachableObjects`). An object that shows there and cannot be reached is refused by name.
A key that ends in a slash is a folder to Hadoop, as it is to S3's own tools, and shows in neither listing. It is [looked for apart](s3-marker-that-held-data.md).

## The test

`ObjectStoreTest.aDeliveredObjectWhoseKeyIsNoPathIsRefused`, on a fake, since the connector is not part of the usual build.

## What it costs

One more listing of each delivery.
