# Who cuts a Hadoop job's splits, and who decodes its files?

## The problem

Parquet's input format overrides `getSplits`, and every such format was refused. SequenceFiles with LZ4 lacked a jar. Avro with zstandard failed, because a task could not load
native code. Text that Hadoop's `Lz4Codec` or `SnappyCodec` had written was refused with the rest of the files that have those suffixes.

## Splits

| Option | Result |
|---|---|
| Give such a format Quorate's `FileSplit`s, or whole files | Not built. Parquet accepts them, but a format that aligns or filters its splits would lose or repeat records at all sites alike |
| Call `getSplits` in each task, for its own file | Not built. It works on datasets, but a format that combines or samples files would see another input, and the maps could not be numbered |
| **Call it once in the driver, as Hadoop does, and ship the splits** | Chosen |

Each split writes itself into the job's description, without its paths, so the command still repeats from another folder. It runs in the one split of the kernel's that holds its start.
It reads its files through `AdapterContext.inputFile`, so every byte is checked against the manifest. Settings that `getSplits` changes reach the tasks.

The driver cannot read a dataset's bytes, so `NLineInputFormat` works only on local input, and is refused on a dataset. A kind of split whose files are not known is refused too.

## Decoding

The release searched a format's code for a decoder. Without that search, there were three ways.

| Option | Result |
|---|---|
| Stored bytes for every reader of the job's own, as in Hadoop | A reader of lines without a decoder, which the manual allowed, would have certified compressed bytes as lines |
| Decoded bytes, and a setting for the rest | Fails every format that decodes by itself, though it works on Hadoop |
| **Open the file with the reader first, in a task of its own** | Chosen: `ReaderTrial` |

The first draft tried the decoded bytes first, and only in a file's first split. Reading it again showed two faults. The kernel refuses a zip of several files, which a reader of archives must get as it is.
And if the first split chose stored bytes while the others left the file to it, their records were lost. Now every split tries the whole file, and the stored bytes come first.

A `.lz4` or `.snappy` file goes to Hadoop's codec if its first byte can start a block's length. Plain text with such a name is still refused, since that codec would read it as an empty file.
