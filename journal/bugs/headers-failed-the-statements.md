# Headers in many files failed the statements

## How it showed

Forty banks sent 840 small files each, all with a header. The statements failed with "a task may write to 32768 folders".
A model that tested the night from outside found it.

## The cause

Each file with a header or a rejected line gets a folder. The number of last tasks followed only the night's size, so one task had them all.

## The fix

For a job that judges files and writes to folders, the client chooses enough partitions for a folder for each file, by their number and by the length of their names (`FolderRoom`).
Leaving headers out of the listing would not do: one bad line in each file has the same effect. Nor would a higher limit, which the proofs' size and the coordinators' heap rest on.

## The test

`FolderRoomTest`.

## What it costs

Such a job on 16,384 files or more, or 1 MiB of their names, may get more parts than before. Maps that were prepared for it with too few partitions are not used. The settlement is unchanged.

## What remains

A `--partitions` that is too small is obeyed. And a night whose lines name tens of thousands of banks, in place of forty, still needs more folders than the client can foresee. Both fail with the advice to use more partitions.
