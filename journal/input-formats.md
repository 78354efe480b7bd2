# Hidden, compressed and binary input

Date: 2027-01-05
Status: In use, but [ordinary-files](ordinary-files.md) has replaced the evidence for a format, and added three compressions.
Problem: Each kind of job had its own idea of its input, and a Java job read a compressed or binary file as lines and committed.
Options: Decode when a dataset is made; decode in each adapter; decode in the kernel, judging by name or by content.
Result: The kernel leaves out hidden files, decodes four compressions and refuses known binary formats, for every kind of job.

## How we knew

On a night of 254 MiB in 40 files, with the largest gzipped, settlement settled 480,288 payments in place of 802,223 and exited 0.
Every site made the same error, so the receipt was valid. Now that night gives the expected bytes, and so does the same night with six
files compressed in different ways.

## Options

Only the chosen ones were built. The others lost by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| Where | In the kernel, which all jobs and `try` run on | At `put` or `adopt`: sites would store a second copy, or a format in the manifest, and the client never sees adopted bytes. In each adapter: that is how they came to differ |
| Evidence | The first 512 bytes, then the suffix. It costs each split one more chunk of 64 KiB | The name alone misses a gzip file called `.csv`. The content alone takes a `.gz` with a damaged header for text |
| Weak signatures | "ORC", "PAR1" and the like count only with a control character close behind | Refusing whatever looks binary: for settlement, any bytes may be a rejected line |
| A large compressed file | Its first split reads all of it, and the others nothing | One split for the file: the number of maps would depend on content that the client cannot see. Cutting bzip2 at its blocks: no map could check the stream's checksum |
| A mapper that wants a length and positions, as streaming and Hadoop do | Decode once to measure and check, and again to read | A copy in scratch: a small file can decode to a full disk |
| Hidden files | Hadoop's rule at any depth, and a warning that names the largest | Refusing them: every folder from `get`, Hadoop or Spark has some |
| Settlement's counter | It always exists | Only if a line was rejected, as at first: zero then looked like a counter that no site had supplied. A standby [skips](counters.md) only finished parts, and settlement has one part |

One pass over a bank's file of 53 MB, with a mapper that does nothing, three times in one JVM on a busy host:

| | plain | zstd | gzip | xz -1 | bzip2 |
|---|---|---|---|---|---|
| ms | 146, 26, 19 | 79, 61, 76 | 281, 225, 213 | 1,472, 1,552, 1,451 | 3,925, 2,816, 2,311 |

Streaming and Hadoop jobs pay that twice, and a Hadoop job no longer splits a `.bz2` file. The libraries were on the engine's
classpath already, and add 10 MB to the client's. They are loaded only when a file is decoded.

## What went wrong on the way

- I trusted zstd-jni's stream to notice truncation. A test that cuts a file of two frames at every byte showed that it reports a
  normal end for an empty file, and for a cut early in the second frame. `ZstdFrames` asks the decoder itself whether a frame has ended.
- My first rule for UTF-16 refused a text file whose first line was `FF FE 00`, because of a NUL two lines later.
- Files from the real tools (pyarrow, fastavro, gpg, tar, zip, lz4, xz, iconv) were all recognised but one: a signed PGP message, which starts with a compressed packet.
- A review found more that passed for text: PKCS #7 and S/MIME, OpenSSL's Base64, EBCDIC, UTF-32 without a byte order mark, zlib at levels 2 to 5,
  Arrow's streams, HDF5, NumPy and pickle. They are refused now.
- Hadoop chooses a codec by suffix, and would decode the decoded bytes again. A neutral file name would have changed what mappers
  emit, so its `PassthroughCodec` takes the suffix over while the reader is initialised. At first I left it in place for the mapper,
  which would then have read a cached `.gz` file undecoded.

## What remains

An unknown binary format, or compressed bytes that [begin in the middle of a line](bugs/gzip-appended-to-text.md), are read as lines. A Hadoop reader counts as one of lines if it
holds a `LineReader` or a `java.io.Reader`; any other is trusted to know its format. A large compressed file makes one long map.
