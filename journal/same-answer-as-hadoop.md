# Where the adapters agreed with each other, and not with Hadoop

## The problem

A vote cannot catch a mistake in an adapter, since every site makes it. So seventeen new Hadoop jobs were run through the command
line, and their parts compared with the local runner's byte for byte. Hadoop Streaming's jar was not available, so five script jobs were
held against its conventions as we know them, and not against a run.

Comparators, grouping, combiners, offsets, codecs and SequenceFiles all agreed. Every difference was at an edge, and each of these
but the last was certified:

| Job | Hadoop | What was committed | Now |
|---|---|---|---|
| The usual Python reducer, with more partitions than keys | drops its output for an empty partition | a line `None 0` for each | as Hadoop; nor is a combiner started for nothing |
| A script on a folder with `_SUCCESS` and `.crc` files | skips them, as `try` did | their lines were counted | skipped |
| A script on CRLF text with a byte order mark | strips both | `a` was two keys | as Hadoop |
| A script on a `.bz2` file | expands it | the packed bytes | the job fails, and names the file |
| A script with `stream.map.input.ignoreKey=false` | gives offsets | none | refused |
| A Java job with a setting called `dfs.depth` | sees it | saw null | only file systems' and accounts' settings are dropped |
| `setMapperClass` after `MultipleInputs` | runs that mapper | ran the input's | as Hadoop |
| No reducers, a header line | keeps the order | sorted | as Hadoop |
| A record reader that calls `FileSystem.get` | opens its file | nothing: the job failed | as Hadoop |

Two more follow from what the code did. A script job got a partition for every 8 MiB, where Hadoop has one, so `wc -l` would give one
total on a small input and several on a large one. And a driver that reads every file of its output would read the receipt.

The guide's two word counts disagreed once its input held pictures, and at first only the input was changed. The Java example was the
wrong one: on one picture the Python and built-in jobs matched a separate count, while its `toString` made 30,428 replacement
characters, so different words could become one. It now keeps the bytes, and the guide's test has a file that is not UTF-8.

## Three choices

**A carriage return** was an ordinary byte on purpose, as it is for Java jobs. But a script was written for Hadoop, and Python's `csv`
writes CRLF. Hadoop's rule is now the default, and `quorate.keep.bytes` gives the old one. It costs one more pass over the bytes that
go in and out, which was not measured.

**One reducer** is slow for a large job. A wrong total is worse, and whoever comes from Hadoop expects to ask for reducers.

**A Hadoop job without reducers** was sorted so that its order of emission could cause no dispute. But Hadoop defines that order, and
jobs use it. If it varies, the job now gets a dispute, which `try` predicts, instead of every such job getting another file than on
Hadoop. Scripts are still sorted: there an order that varies is common.

## Which files a job reads

After two inputs had been found to share one path, 27 more ways of naming inputs and cached files were run against the local runner, and
one driver that does not wait for its own thread. These agreed: a path given twice, overlapping globs, a folder and a file in it, one path
twice in `MultipleInputs`, links, `..`, empty and hidden files, and seventeen odd names. Sixteen of the cases agreed from a dataset too.
These did not, and each ended with exit code 0:

| Job | Hadoop | What happened | Now |
|---|---|---|---|
| `main` hands the jobs to a thread, and returns | the JVM waits for it | the command ended, with no output | it waits |
| No reducers, and a file that is read twice | each reading's records stay together | they alternated, as both readings counted from 0 | one reading follows the other |
| A mapper that tells cached files apart by their folders | sees `a/x` and `b/x` | saw `.cached-0/x` and `.cached-1/x` | the path ends as typed |
| A cached file that is added twice | lists it twice | listed it once | as Hadoop |
| `FileSystem.setWorkingDirectory`, then a relative path in `MultipleInputs` or the cache | reads below that folder | read the namesake below the JVM's | as Hadoop |

The third has a price: a cached file's path is now part of the job's identity, as an input's is. A driver that writes one into a folder
with a random name gets exit code 3 on a repeat, unless that folder is an earlier job's output and holds all the cached files. An error
is better than a join with the wrong table.

The suspects had been the quicker start and exit: jars that are hashed in the background, the archive of classes, and remembered
manifests. None of the five comes from those, and a repeat with a changed jar or a changed input still exits with 3.
