# A link swapped into a deletion destroyed a file outside the store

## How it showed

By reading, and then in a test: a folder of a `file://` store was replaced by a link just after its path was checked, and the site deleted, made or
replaced a file outside. Banks deliver into the store, and no guide confined them to a folder, so they could also delete `outputs/` at every site.

The review of commit 4742309 found it admitted in the documents.

## The cause

Reads went down from the store's top through open folders. Writes, renames and deletions were checked, and then made by path.

## The fix

`Fence` does all of them in an `OpenFolder`, which wraps `SecureDirectoryStream` and follows no link. Java has no `mkdirat`, so a new folder is made
under a random name in the store's top, whose path no writer can divert, and is then renamed into place. That may replace an empty folder that another
writer has just made, which then tries again. The syncs are as they were.

The store's probe makes a folder too. At first it did not, so a site whose top was closed to it, or on another disk than `outputs/`, was ready and could save no part.

The operating guide has a layout in which a bank can write only its deliveries, and `site check` names whoever else may write to the top or to Quorate's folders.
Opening a folder takes the right to list it, so the layout gives that to the group, which executors with a user of their own are in.

## The test

`LinkRaceTest` swaps the link in at each use of the store's path, for each kind of change, and has eight writers make one folder at once. `StoreWritersTest` covers the check and the probe.

## What it costs

A few more system calls for each folder of a path, which were not timed. Every process that writes must be able to write to the store's top, Quorate's
folders must be on the top's disk, and a new folder inherits its group and access list from the top. A crash may leave an empty folder `.new-*` there.
A listing still goes by path, so a race can get it the names and sizes of files outside.
