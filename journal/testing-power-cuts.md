# Testing power cuts

Date: 2027-01-05
Status: in use
Problem: Removing the journal's sync, or the store's, failed no test, because killing a process loses no write.
Options: a Java file system that forgets; an LD_PRELOAD library; a FUSE or device-mapper disk; replaying a trace of system calls.
Result: The module `powercut` replays a trace from strace. It fails for 38 of 39 removed syncs, and the 39th removes nothing.

## The choice

Only the trace was built. A Java file system cannot see SQLite, and the code would have to be handed one. A preloaded library needs a C
compiler and sees only what it wraps. A special disk needs privileges, and gives one cut for each run. A trace sees Java, SQLite and
Hadoop's local streams alike, changes no shipped code, and gives every cut from one run. The idea is that of ALICE (Pillai and others, OSDI 2014).

After each call, `SimulatedDisk` writes out what a cut could leave, and the real code opens that. Of the unsynced names it keeps none,
all, each alone, and all but each. Of the unsynced bytes it keeps none, all, or either half, as a torn write does. A program gives 21 to 316 such states.

## What was wrong

Reading the code for syncs suggested each of these, and each has a test that fails without its fix.

- **A restarted coordinator acted on a commit that was never synced.** Killed between SQLite's write and its sync, a coordinator leaves a
  commit that the next one reads from the page cache. A power cut before the next commit would undo a vote that had been sent by then.
  Opening the journal now writes to it, which syncs the whole log.
- **The federation's file was renamed into place, and its folder not synced.** A revocation could be undone.
- **A new folder's parent was not synced**: of the store, the state folder, an identity, and the result of `get`. By POSIX the whole folder can vanish.
- **`get` did not sync a right part that it found in the folder**, so `_SUCCESS` could outlast that part. Nor was a `.pub` file synced.

## Each sync, removed in turn

| Removed or weakened | Fails |
|---|---|
| `Journal`: `FULL` to `NORMAL`; to `OFF`; the commit. `StateFolder`: its sync | Both tests of `JournalPowerCutTest` |
| `Journal`: the write at each start | `aCommitThatARestartedSiteHasReadSurvives...` |
| `Journal`: the line that sets `FULL` | Nothing. It is this SQLite build's default, so commits are still synced, as the test shows |
| `CoreLoop`: sending before saving; answering before saving | `CoreLoopTest` |
| `UploadCall`: the wait for syncs before the answer | `UploadPowerCutTest` |
| `Draft`: its sync. `LocalVolume`: a new file's; the folders' after a move | `aLocalStoreKeepsWhatItWrote` |
| `LocalVolume`: any folder's; all but the nearest; those above the store | That, and the next |
| `LocalVolume`: a found file's; its folders'. `Blobs` and `Inputs`: of a file that was there. `Inputs`: of a delivered file | `aLocalStoreKeepsWhatOthersWroteAndItVouchedFor` |
| `HadoopVolume`: `hsync`; `hflush` in its place; the sync after a copy | `aHadoopStoreKeepsWhatItWrote` |
| `HadoopVolume`: `syncBlock` | `HdfsBlocksTest`, which checks only that the flag is set |
| `Identity`: the file's; the folder's; the parents'. `FederationFile` and `PublicHalf`: the file's; the folder's. `DurableFiles`: its `force` | `KeysPowerCutTest` |
| `Transfer` and `PartFetcher`: a part's. `Destination`: the receipt's; each of the folder's three; the parents' | `GetPowerCutTest` |

The archive and the rollback detector are entries of the journal, and have no sync of their own. SQLite's checkpoint is among the traced calls.

## What this does not show

- A write that is torn in more than one place, or a disk that lies about syncing.
- Real HDFS, or a whole site under load. [hdfs-and-power-cuts](hdfs-and-power-cuts.md) has that. The syncs of `lab-hdfs` and `bench` are not shipped, and have no test.
- The store's deletions and the engine's files are not synced, on purpose: a deleted file that comes back is only garbage, and the engine's files are written at each start.

Two more syncs were added later: [behind a delivered link](bugs/link-whose-target-was-not-synced.md), and [in a scrub](bugs/part-counted-before-its-sync.md).
