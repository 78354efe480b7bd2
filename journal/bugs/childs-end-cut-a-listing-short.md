# A child's end cut a listing short

## How it showed

A model that tested the sandbox from outside called `getdents64` once, with room for a whole folder, while its children ended. On the machine that gives every entry. In the sandbox it sometimes gave fewer, and that was certified. Programs that use `readdir` call again, and were not harmed.

## The cause

Linux wakes a traced thread even for a signal that it ignores, and a listing ends early when a signal is pending. The keeper goes on with such calls, but its table lacked these.

## The fix

`transfers.pl` goes on with `getdents` and `getdents64` in the rest of the buffer.

## The test

The case `IGNORED_SIGNAL_DURING_A_LISTING` of `LiveSiteTest`.

## What it costs

A listing that meets an ignored signal takes one more call.
