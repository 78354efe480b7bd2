# A task went on without a file that was not shipped

## How it showed

A task looked for a table of rates by a computed name, an absolute path or reflection, found none, and went on. Every site did the same, and 100 was certified for 700.

## The cause

The client looked only for literal names, and only warned of absolute ones. The rewriting of a Hadoop job's classes saw only direct calls.

## The fix

Absolute paths of the submitter's files and folders are refused. `ComputedNames` reads `rates-$currency.txt` and its like as patterns, and matches them against the submitter's files and
the job's parameters. In `/tmp`, where anyone's files lie, the pattern must say something of the name itself. `ReflectiveCalls` applies the rules for direct calls to `Method.invoke`, `Constructor.newInstance` and method handles.

Two cases stay open: a command that computes a file's whole name as it runs, and a Hadoop task that reaches a file through native code or a class loader of its own.
To see those, a site must see every failed lookup, and Linux reports them only to a tracer or a file system, which take native code and rights that a site may lack.

Planting the submitter's file names as dangling links, and looking at their access times afterwards, was weighed and not built. The names would be part of the job, so a new log file in the
submitter's folder would make a repeated `submit` conflict with itself, and the providers would learn them. A disk mounted with `noatime` would see nothing. And a correct
script that lists its folder, or has a scratch file of such a name, would fail or compute something else.

## The test

`UnshippedFilesTest`, and the reflective cases of `SideFiles` in `HadoopIT`. Expected to fail: `OwnJobsIT.aScriptThatTakesAFilesNameFromItsInputCannotGoOnWithoutIt` and
`HadoopIT.aClassThatATaskLoadsItselfCannotGoOnWithoutAFile`.

## What it costs

A job that uses a file which every site has installed, or whose text matches a local file by chance, needs `-D quorate.allow.unshipped.files=true`. Each reflective call in a Hadoop task costs a lookup and a small array.
