# A task could not open its cached file for writing

## How it showed

A Hadoop mapper opened its cached file in the mode `rw`, fell back on `r`, and only read. It failed at the sites and passed `try`. A tester showed it, on running processes.

## The cause

The task's link led to the file that all tasks share. The sandbox refuses to open that for writing, and [such a refusal fails the task](a-task-went-on-without-a-folder.md).

## The fix

Before a `RandomAccessFile` opens such a link for writing, the link is pointed at a copy of the task's own. A task that changes the copy fails, as one that changed the shared file did.
A streaming command always has copies.

## The tests

The cases `read-write` and `change-cached` of `SideFiles`, which `ApacheHadoopIT` runs.

## What it costs

Each task that opens a cached file in that way copies it once.

## What remains

A task still fails if it opens a cached file for writing in another way, as with a `FileChannel` or by reflection. So does one that opens a file of the site's for writing and only reads, as SQLite does.
To excuse a refusal that is followed by an open for reading was weighed, and is not safe. SQLite falls back in the same way before an `INSERT`, which it then refuses without a system call.
A script that hid that error would give a wrong result at every site.

## Since then

The adapter no longer works this way. It [shows a task what a cluster does](../what-a-hadoop-task-is-shown.md).
