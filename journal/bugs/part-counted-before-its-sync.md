# A scrub counted a part that a power cut could still take

## How it showed

The author of the power-cut tests noted it by reading, and the review of commit 4742309 listed it. A test then showed it: a part's writer was killed after it had named the part,
and before it had synced the folder. A scrub read the part, and the site announced its copy. After a power cut the copy was gone.

## The cause

A scrub took a part that it could read for one that was stored. Only the writer synced the name.

## The fix

A scrub, or the check before a statement, syncs the job's folder and those above it before it counts a part that it had to read. The part's bytes were synced before it got its name.

## The test

`ScrubPowerCutTest`.

## What it costs

A few syncs of folders for each scrub that reads a job's output, on a `file://` store. A store whose disk refuses to sync now fails its scrub.
