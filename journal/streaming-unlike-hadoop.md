# Four ways in which a streaming job gave another answer than Hadoop

## How it showed

Each had a valid receipt. A combiner's sums went to several partitions. A mapper took refunds for orders. `awk ... | sort && echo done` passed though `awk` had died. `-D UID=1001` arrived as 0.
Besides, a correct mapper that ended in `while read ...; done` failed for ever.

## The cause

A combiner's lines were cut at the mapper's separator, where Hadoop's combiner is a reducer. `mapreduce_map_input_file` was a relative path, which `*/refunds/*` does not match.
`PIPESTATUS` was read once, after the command: it knew only the last pipeline, and after a loop it held the loop's failed test. Bash sets some variables itself.

## The fix

The combiner uses the reducer's separator, and the file is `quorate:/PATH`. Bash's own names are refused. The command's status is Bash's, and traps note every failed stage
of every pipeline (`Shell`). `pipefail` would not do: it misses `a | b; c`, and lets `sort | head && c` depend on timing.

Both changes first brought wrong answers of their own. A combiner that wrote `key,sum`, as its mapper did, had whole lines for keys, and one key's sums went to
several partitions. In Hadoop they stay where they were, so the partition is now chosen by what would be the mapper's key. A combiner whose keys would lose a
field that they are sorted by is refused. And with `trap 'rm copy; exit' EXIT` a failed command ended with 0, since any other trap makes Bash forget the status that such an `exit`
keeps. That is refused, and so are a command's own traps on DEBUG and RETURN. A shipped script may have all three.

Still unseen, as in plain Bash, are a pipeline in the background and a last stage inside a function or subshell. `StreamingShellTest` expects both to fail.

## The test

`StreamingShellTest`. It asks the installed Bash for its variables, so a new one cannot slip through.

## What it costs

A trap runs before each command of the command line, which slows a loop that is written there; shipped scripts are not affected. `grep x | sort; true` now fails
when `grep` finds nothing, as `grep x | sort` always did. A script that compared the input file with a relative path must expect the prefix.
