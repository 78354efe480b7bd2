# On HDFS a dataset was lost at every site, while each said `ready`

## How it showed

The DataNodes' disks were replaced at one site after another, and the NameNodes stayed. `doctor` found nothing, four holders were listed, and no copy was left. A tester found it, on running processes.

## The cause

A site compares its input with the manifest by a listing, and a NameNode lists a file at its full length without any block. Only output was checked for replicas.

## The fix

A listing already brings each block's locations. A file is now listed as ending at its first block that has no replica, so the site finds it cut short, as on any other store.

## The test

`LostDisksIT.repeatingAPutRefillsASiteWhoseDataNodesHaveLostTheirDisks`, which now loses the disks a second time, and waits for the site to report that.

## What it costs

No further calls. A site whose DataNodes are only down lacks its input until they are back, and [looks again soon](short-outage-lasted-an-hour.md). It still lists only at its start, when a name is bound, and once an hour:
restart the coordinator after replacing disks, as the guide says.
