# A maze of links hung every listing

## How it showed

One bank delivered 120 links among 13 folders. `dataset hash` of that night never ended, and `adopt` and `put` of other large datasets hung behind it at all sites.

The review of commit 4742309 reported it.

## The cause

The listing followed links and counted only files, so it walked 10^12 paths, while it held the coordinator's one lock for large listings.

## The fix

A local listing enters no folder twice, and counts folders against its limit. A delivery in which links lead to a folder twice, or in a circle, is refused with the path.

## The test

`StoreTest.aFolderThatLinksLeadToTwiceIsRefusedAndNeverEnteredAgain`.

## What it costs

A night with a link such as `latest` to one of its own folders is refused. Before, the files in that folder were input twice.
