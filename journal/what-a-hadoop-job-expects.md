# What a Hadoop job expects, and cannot say

Date: 2027-01-05
Status: built
Problem: A review of the checks on files, settings and compressed input found jobs that still committed a wrong result, and right ones that now failed.
Options: Refuse every doubtful case; serve every case; read the job's classes and scripts to tell which case it is.
Result: A search of the job's code decides where it can. What stays doubtful is refused, with a setting that overrules the refusal.

## How we knew

One driver with 40 small jobs ran on Hadoop's local runner, on e646862 and on the checks as they then were. So did public jobs, to look for
ordinary ones that the checks had broken. The small jobs showed:

| Job | Hadoop | Quorate before | Now |
|---|---|---|---|
| A reader that gunzips for itself, and skips what it cannot read | the records | no records, committed | as Hadoop |
| A reader that measures whole files, on a `.gz` | 24 bytes | 4 bytes, committed | fails, and names the setting |
| A task that asks for the number of input files | 1 | its own default, committed | as Hadoop |
| A driver that globs `part-m-*` | the parts | nothing, exit 0 | as Hadoop |
| A task that logs its job's name | runs | fails | as Hadoop |
| A task that opens a cached file by the submitter's path | runs | fails | as Hadoop |

## Decisions

These options were weighed by reasoning; only the chosen ones were built.

**Compressed input.** Giving every reader of the job's the stored bytes would equal Hadoop, but a reader that looks for XML tags would then
find none in a `.gz`, and say nothing. Giving it the decoded bytes is wrong for a checksum. So a format whose classes call a decoder for the
file's suffix gets the stored bytes, a reader of lines gets the decoded ones, and any other fails until the job chooses.

**The job's name.** Shipping it always would make a repeated command conflict with itself whenever the name holds a time. It is shipped if the
classes of the tasks ask for it. If the search misses a request, the task still fails, so a miss costs no answer.

**`part-m-`.** The names on disk belong to `get` and `verify`, which know nothing of Hadoop. So only the driver's file system renames them. The price is
that a driver which lists through Hadoop and opens through `java.io` now fails, with the name of the file.

**Streaming.** A decoy file in the task's folder would show a read by its access time, but not a test such as `[ -f rates ]`, and not on every
mount. The client therefore reads the commands and scripts for names of files that it has. That is a guess in both directions: it misses a computed
name, and it may take a word for a file. A wrong refusal costs one option, and a miss is no worse than before.

## What stays open

- A static field that the driver sets, or that one task sets for another, works on the local runner only. A public PageRank gave other ranks here than there, at e646862 too.
- Files left in a streaming command's folder are discarded, as on a cluster. Nothing tells scratch from output.
