# A job could delete the store

## How it showed

A job that ran `rm` on the store's `outputs/` deleted other jobs' committed output. It does that at every site that runs it, so f+1 copies were no help.
The same rights let two jobs meet in `/tmp/x`, and let a job signal its coordinator, leave a named pipe as the `control` file, or leave a daemon that no kill found.

The documents admitted all this. The review of commit 4742309 listed it, and the author of the fix showed each case on a running engine.

## The cause

Code that shares an executor's JVM passes an allow-list, which has no way to write a file. No job's code runs in a cluster's driver.
All other code runs in a child JVM. That had its executor's user, files and network, and opened the store itself, with the store's credentials.

## The options

| | |
|---|---|
| The coordinator moves committed parts out of the executors' reach | It needs two users, or two sets of credentials, for every kind of store. An embedded engine has the coordinator's user. Input and unsigned parts would stay open |
| HDFS permissions | Without Kerberos a client names its own user |
| Mount `outputs/` read-only in the child | Does nothing for HDFS or S3 |
| **The child has no store and no network** | Chosen. One rule serves every kind of store |

## The fix

A child asks its executor for its input and hands it its part, over their pipe (`TaskStore`, `ChildServer`). The executor takes the dataset and the part's name from the task.
So the child needs nothing of the site, and `ChildSandbox` has bubblewrap take the rest away: [security.md](../../docs/operating/security.md#a-tasks-sandbox) has the list.
The executor writes its trial files outside the child's folder, where no link can be laid, and reads only plain values from the pipe.

The engine's own sandbox had to allow a second one inside. Linux refuses a new `/proc` where the present one is partly covered, so `/proc/sys` is now covered only for root,
who alone could write it. Root also keeps `CAP_SETFCAP`, without which it cannot make a user namespace.

The coordinator opens `control` in a way that a pipe cannot hold up, and reads 4 KiB at most.

## The tests

`ChildSandboxTest`, `EngineConnectionTest`, `SandboxTest.theEngineCanMakeASandboxForItsChildJvms` and `OwnJobsIT.aScriptCannotDeleteTheOutputOfAnotherJob`.

## What it costs

A task in a child has no network, and cannot write outside its folders. A job that did either must change.
On a site that runs as root, a task can no longer change a file's owner ([which once failed `tar`](tar-failed-for-root.md)).
Its input and its part pass through a pipe, and each child starts two more small processes. That time was not measured. The built-in jobs do not run in children.
The lab finds processes by their session, so it neither lists nor pauses a sandboxed child. The child stops when its paused executor does not answer, and dies with a killed one.

## What remains

The fix has added a way to a wrong result, which a tester showed. A mapper that fetched a rate, and fell back on 1 if it could not, gave 100 for 700 at every site.
The fix stays, since one job could delete all output before. Such a task [now fails](a-task-went-on-without-the-network.md).

A write that the sandbox refuses is the same: `sort -T /other/disk f | uniq -c` in a shipped script gave one line for 300,001. That task [now fails too](a-task-went-on-without-a-folder.md).

A host that allows no sandbox, or only a part of one, has [an entry of its own](a-host-without-a-sandbox.md).
