# A command went on without a file whose name it had computed

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

A mapper took a file's name from its input, tested it with `[ -f ]`, found nothing and used a rate of 1. Every site did the same, and 100 was certified for 700.
The documents admitted it, and a tester showed it on running processes.

## The cause

Only the client looked for unshipped files, and only in the job's text. No site saw which files a command looked for.

## The fix

The client adds a Bloom filter of the names that lie beside the job. The sites run each command under `strace`, and fail a task that misses one of those
names, in its folder or at the submitter's path, and never makes it (`FileTrace`). Interpreters look for many absent files, and the filter is what tells those from the submitter's.
A repeat is compared without the filter, so a new log file does not make it another job. The shell's last act is a lookup that must show in the trace.
If it does not, the machine is in trouble and casts no vote, so no site passes a task unchecked.

Planting the names as dangling links, and reading their access times afterwards, needs no tracer. It was not built, because it changes what a correct command sees: `ls` shows the links,
`cat *` and `mkdir` fail on them, and `ls -l` touches them all. A second, clean run after each listing would mend that, but Python lists its script's folder at
every start. And a disk that is mounted with `noatime` shows nothing. A trace changes nothing in the folder, and works on any file system.

The first version slowed `seq 300000 | while read` from 1.3 s to 94 s: `strace` stops a new process at every call until that makes a traced one. It now also traces
the calls with which processes and threads start.

The client's search stays. It refuses a job before the ID is used up, and it knows patterns, absolute paths and Python's imports.
[What neither sees](../../docs/guide/streaming.md#files-that-you-did-not-ship) was chiefly a command that searches a listing, which is now [mostly seen](listing-that-missed-a-file.md).

A tester attacked this on running processes, and four things changed:

| Found | Now |
|---|---|
| A missed `./users` passed for a search for the program `users`, and 100 was certified for 700 | It does only if that process next looks further along the PATH |
| A command that made the folder `tables` could miss `tables/euro`, with the same result | The filter also holds what is in the folders that the job names, up to 2,048 names in all |
| A repeat was refused once over 4,096 files lay beside it | Neither check refuses an ID that is already bound |
| Beside 4,000 files, one name in 200,000 passed for one of them, and failed a correct job | The filter sets 16 bits a name, not 8, which makes it one in 4 million |

## The test

`StreamingFilesTest`, and `OwnJobsIT.aScriptThatTakesAFilesNameFromItsInputCannotGoOnWithoutIt`, which also repeats a job beside a new file.

## What it costs

Sites need `strace` and ptrace for streaming jobs, or such a job stalls with that reason. Each call that names a file stops its process; reading and writing do not. In single runs on a busy host,
500 starts of a program took 0.9 to 1.4 s, against 0.6 to 1.0 s. A specification grows by about 11 bytes a name, to at most 22 KB; a job with over 4,096 files beside it is refused;
and a provider can test whether the submitter has a given name. A command that looks for an optional file, of a name that the submitter happens to have, fails until the submitter overrules the check. `node` looks for `package.json` in that way.
