# A Hadoop driver found the receipt among its output

## How it showed

A driver listed its output folder with `java.io`, and found `_RECEIPT`. One that reads every file there, as it can on Hadoop where `_SUCCESS` is empty, took the receipt for data.
The documents admitted it, and the author of [an earlier fix](renamed-output-had-no-parts.md) wrote the test.

## The cause

The receipt was hidden by one `FileSystem`, which `java.io`, `java.nio` and any program that the driver starts go around.

## The fix

The receipt is not on the disk while the driver runs (`WithheldReceipts`). It is put back when the driver ends, through an open handle of the folder, so it follows a rename.
A folder that the driver has deleted or emptied gets none.

A driver that is killed leaves parts and `_SUCCESS` without a receipt. `get` and a repeated command now accept such a folder, if every part in it has the certified bytes.

## The test

`ApacheHadoopIT.aDriverThatListsItsOutputWithoutHadoopFindsOnlyHadoopsFiles`, and two tests in `GetTest`.

## What it costs

A program that watches for `_SUCCESS` cannot `verify` the folder until the driver has ended. The output of an earlier command keeps its receipt, which only Hadoop's listings hide.

## What is left

A tester found two outputs that end without a receipt. Hadoop's `rename` copied a folder if the target's parent was missing, which looks like a deletion and so gives no warning.
The driver's file system now makes that parent first, at no cost (`DriverFileSystemTest`). A move to another disk is still a copy, as is one that the driver makes itself.
A folder that the driver has made read-only gives one. The parts are right in both, and `get` fetches them with the receipt into another folder.
