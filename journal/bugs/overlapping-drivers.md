# A repeat took the parts from under a running driver

## How it showed

A driver listed `part-m-*` as the input of its second job while the same command ran again. It found none, committed 1000 for 2000, and exited with 0. A tester found it, on running processes.

## The cause

Every `get` removed `_SUCCESS` and renamed `part-m-` to `part-r-`, and the command renamed them back afterwards. By reading, the author of the fix found that the repeat also put `_RECEIPT` among the first driver's data.

## The fix

`Destination` downloads each part under its final name, and never renames one. If the folder has `_SUCCESS` and every part has the certified bytes, they all stay as they are.
A driver's receipt goes straight to `WithheldReceipts`. Each driver locks one byte of `_SUCCESS`, and only one that can lock them all writes the receipt.

## The test

`GetTest.aRepeatLeavesThePartsAndTheMarkOfACompleteFolderAlone` watches the folder. `ofTwoDriversInOneFolderTheLastToEndAddsTheReceipt` covers the receipt.

## What it costs

A folder whose parts have the other name is refused: one that `get` wrote for a job without reducers, by `hadoop`; and the reverse, by `from-job --through`.
A damaged folder is hashed twice. `verify` finds no receipt until the last driver has ended.

## What is left

A `get` into the folder of a running driver [is refused](get-beside-a-running-driver.md). Drivers that use different homes [do not take turns](drivers-take-turns.md). Between them, what a driver deletes or renames
is not guarded, and a driver that opens `_SUCCESS` gives up its byte, since the system drops a process's locks on a file when it closes that file.
