# A task went on without a file that was not shipped

## How it showed

A task looked for a table of rates by a computed name, an absolute path or reflection, found none, and went on. Every site did the same, and 100 was certified for 700.

The review of commit 4742309 reported it.

## The cause

The client looked only for literal names, and only warned of absolute ones. The rewriting of a Hadoop job's classes saw only direct calls.

## The fix

Absolute paths of the submitter's files and folders are refused. `ComputedNames` reads `rates-$currency.txt` and its like as patterns, and matches them against the submitter's files and
the job's parameters. In `/tmp`, where anyone's files lie, the pattern must say something of the name itself. `ReflectiveCalls` applies the rules for direct calls to `Method.invoke`, `Constructor.newInstance` and method handles.

Two cases needed more: [a name that a command computes whole](name-computed-by-a-command.md), and [code that a Hadoop task loads itself](code-loaded-by-a-task.md).

## The test

`UnshippedFilesTest`, and the reflective cases of `SideFiles` in `ApacheHadoopIT`.

## What it costs

A job that uses a file which every site has installed, or whose text matches a local file by chance, needs `-D quorate.allow.unshipped.files=true`. Each reflective call in a Hadoop task costs a lookup and a small array.
