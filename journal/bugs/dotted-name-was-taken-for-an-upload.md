# A dotted name was taken for an upload

## How it showed

`dataset put` refused the Hive partition `event=user.file.download`, with no way on. A model that tested the fixes to input from outside found it.

## The cause

Any word between two dots counted as the extension of a whole name, to which a tool had added its suffix.

## The fix

In a folder's name, and before everyday words such as `download` and `temp`, the extension must be that of a known format, and the name may have no `=`. Other such names may be a person's.

## The test

`FileNamesTest.aNameThatAPersonMayHaveChosenIsOnlyTemporary`.

## What it costs

Jobs other than settlement read `a.xyz.download` with a warning. `adopt` and settlement still refuse all these names.
