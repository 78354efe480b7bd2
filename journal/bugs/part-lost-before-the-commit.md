# A job committed with a part that no site held

## How it showed

One stripe was certified while another still ran. Its two signers got new disks in turn, each after the other had called itself ready. The job then
committed with their statements. The dataset had been removed, so the part could not be recomputed either.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

A statement stays valid whatever its signer loses, but custody and readiness knew only jobs that had ended. The simulation could not see it, since it
struck no second disk before every job had ended.

## The fix

A site answers for a part from the moment it signs for it ([the rules](../../docs/internals/storage.md#output)).

- It journals the parts with the statement, and keeps checking them (`SignedParts`). It runs the stripe again if one is lost, and is not ready until then (`OpenOutput`).
- A part that was found bad is read before it is signed for again. At first it was not: after a restart the engine repeated its old report, and a
  large part that had rotted was taken back by its name and length.
- A rollback to after the site's last vote in the register leaves no trace in the journal. So every site that starts asks its peers for its own statements.
  They are signed, so a liar cannot invent one.
- A site whose journal is known to be lost may have sent a statement that only a liar or a slow link still has. It waits for every stripe that it [had meant to sign for](wiped-site-beside-a-stalled-job.md).
- A removed dataset's files stay until the holders have confirmed its jobs' output, and a part without any copy is recomputed from them.

Withdrawing the statement was no option: a receipt is checked offline, by its signatures alone.

## The test

`OpenOutputScenarioTest` loses a whole disk, the store alone, a rollback's worth, and parts under a running site, with two stripes and with one.
`SeededRunTest` replaces disks in turn while jobs run (`scripts/simulate --disks`). The other seeds no longer wait for all jobs to end before the next loss.

## What it costs

- Two new messages, sent only after a start, and a journal entry with each statement. A running job's signed parts are listed every 16 s, and read at every start, once an hour, and after they were computed again.
- A wiped signer is not ready before it is refilled and has run its stripes again, or the job has ended.
- Each site announces its copies once when a dataset is removed. A signer that keeps quiet delays the deletion by up to three hours.
