# A streaming job cut files that Hadoop leaves whole

## How it showed

A mapper that skips its file's header counted 399,998 of 400,000 payments, with a valid receipt. The job had set `split.minsize` to 1 GiB, and its file of 20 MB was cut in three. A tester found it, on running processes.

## The cause

The setting was on the list of those that only tune. And without it, a small dataset was cut every 8 MiB, where Hadoop cuts at a block.

## The fix

`FileCuts` makes Hadoop's cuts inside the task: a map runs in the split where it starts, and reads to its own end. So the least size holds for every client, for `try`, and
beside `--split-size`, in Java jobs too. `submit` gives a streaming job splits of 128 MiB by default.

The rest of the list was read again. Grouping comparators, `tmpfiles`, `tmparchives`, `tmpjars`, `fs.local.block.size`, references such as `${name}`, and two spellings with
different values are now refused. `split.maxsize` stays, since Hadoop Streaming's input format does not read it.

## The test

`StreamingMapsTest`, and `OwnJobsIT.aScriptGetsAFileWholeThatHadoopWouldNotCut`.

## What it costs

A streaming job on a few files of under 4 GiB in all has fewer maps, and may leave cores idle. `--split-size` brings the small ones back.
