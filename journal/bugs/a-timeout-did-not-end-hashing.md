# A timeout did not end the hashing of local files

## How it showed

A model that mended `get` saw it in the code. `put` with a timeout of 200 ms went on hashing a terabyte.

## The cause

Only waits for the sites knew the deadline.

## The fix

Whatever hashes a file for a call with a timeout looks at it after each piece, and exits with 4. That covers `put`, `derive`, `from-job`, shipped files, and the parts that `get` finds in its folder.

## The test

`HashingTimeoutTest`.

## What remains

A read that hangs, as on a dead NFS mount, is not cut short. Nor is a job's `plan`.
