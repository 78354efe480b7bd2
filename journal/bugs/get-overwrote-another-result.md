# `get` overwrote a result whose receipt it could not check

**Found by** a model that tested the clients from outside.

**How it showed.** A folder held the only copy of a result from another federation. `get` of a new job into it exited 0, and replaced parts and receipt.

**The cause.** `Destination` listed what is known to be wrong: a proven receipt of another job, or `_SUCCESS` without a receipt. A receipt that was rejected passed.
So did parts with neither mark, such as Hadoop's own, and any file whose name began with `_temporary-` was deleted.

**The fix.** A file is replaced only beside a receipt that proves this job. Without a receipt, every part that is there must have this job's bytes,
which is what a broken download leaves. Only names that a download gives are deleted.

**What it costs.** A folder whose own receipt has rotted is no longer mended in place. The user deletes that receipt, or names a new folder.

**Tests.** `GetTest.norAResultWhoseReceiptProvesNothing` and `aFileThatOnlyResemblesADownloadIsKept`.
