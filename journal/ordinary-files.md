# Reading files as people save them

Date: 2027-01-08
Status: In use.
Problem: The kernel misread some ordinary files in silence, and refused others that their own tools read.
Options: For each question below. Only the chosen ones were built; the others lost by argument unless a trial is named.
Result: Seven compressions are known by whole headers and joined by one loop. A line ends at LF or CRLF. Wide encodings are refused in any script.

## How we knew

A review ran `sort` on small files. A byte order mark and the CR of a CRLF became data, a file with CRs alone became one line, and UTF-16 in Cyrillic or Chinese was read as bytes.
A `.gz` of no bytes, `zstd --long=31`, deflate, LZ4, zip and a Hive table that starts with `ORCL` failed the job.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| CRLF | Look at one byte before each LF | Ending a line at any CR, as Hadoop does: a second search in every byte, and a CR inside a field would cut a record |
| CRs and no LF | The first split reads on to the first LF, if the first 64 KiB have none | Judging by those 64 KiB alone refuses a valid long line. Judging the line once it is held runs out of memory first |
| The same in settlement | Its own rule stops the night, since such a file has no valid line | Refusing in the kernel: one valid report with a CR and no LF is a valid file, and `max.rejected=100%` promises to pass any |
| UTF-16 and UTF-32 | Refuse. Without a mark, the head must decode cleanly and have its line ends on the units' borders | Converting: a wrong guess would then change a result, where now it gives an error. A detector library: its verdict would change with its version |
| Is it compressed? | The whole header, which also finds a stream that was appended to text | Trying the decoder and falling back to text: a damaged zip or LZ4 file shows its lines as they are. The suffix alone misses a gzip file called `.csv` |
| Is it binary? | No UTF-8, and over 1% of controls that text never uses; signatures only for formats that would pass for text | Any zero byte, as git judges: a log after a crash has some. No signatures at all: tar and Avro hold lines as they are |
| A zip of several files | Refuse, and name two | Joining them, as `unzip -p` does: a workbook would be read as XML, and one bank's bad file would hide among the good lines of the others |
| A window of 2 GiB | Allow it, and let one task of a process at a time fill over 128 MiB | A limit from the site's memory: sites would disagree. No lock: 64 KiB on each core would take 2 GiB each. Rewriting the header to a small window: a far match could give wrong bytes |
| LZ4's library | Commons Compress: 22 MB took 0.6 s, and 2.0 s with linked blocks (one cold run each, on a busy host) | lz4-java, whose stream does not read linked blocks |

## What went wrong on the way

- The aim was one library call for each format, and less code. The package grew from 1,217 lines to about 1,900. Three libraries end without an error too early, and each needed a wrapper:
  zstd-jni in a later frame that is cut, the JDK's inflater on a stream that needs a dictionary, and Commons' zip reader within 30 bytes after an entry. That reader also checks no CRC.
  A test that cuts a zip at every byte found its early end.
- A new zstd decoder for each frame took 33 s in the test of 20 MiB of empty frames. One decoder for frames that follow each other takes 2 s.
- My first rule for UTF-16 refused fields of one character between zero bytes, and a short text with one zero beside a LF.
- Of 6,000 files from a Debian machine's manuals and libraries, 18 were refused, and those were pictures, programs and a PDF.

## A second try at one library call for each format

Each library was given two members of one line each, through `CompressorStreamFactory` and with no wrapper.

| Format | Reads both | Cuts that pass without an error | An appended line |
|---|---|---|---|
| gzip, bzip2, xz | yes | none | fails |
| zstd | yes | 15 of 30 | fails |
| LZ4 | yes | 1 of 44 | fails |
| deflate | no | 11 of 22 | vanishes |
| LZMA | no | 26 of 52 | vanishes |

Its `detect` takes lines that start with `BZh,1` or `x^2`, and a row of Hive's, for compressed files. zstd-jni's `ZstdDecompressCtx` reports a frame's end, but cannot be given a long window.
So gzip, bzip2, xz, LZMA and LZ4 are one call each, in the one loop of `Members`. The headers and the other wrappers stay: without any of them, lines would be lost at all sites alike, or text refused.

| Newly read | How | Not chosen |
|---|---|---|
| `xz -F lzma` | The library, for one member, as xz reads. Unusual settings need the suffix | Several members with a shared `ArrayCache`, tried: a sound file was "corrupt" after an earlier one had used the cache. Without a cache, each 23 bytes could clear 128 MiB |
| `lz4 -l` | A loop over lengths, and lz4-java for each block | Neither library reads this frame |
| A stored zip from a pipe | Pass the bytes on until a descriptor has their checksum and size | The library's switch alone holds the entry in memory. `ZipFile` needs to seek, also inside a `.gz`, and passes over bytes that the directory does not name |

One file of 21 MB was then packed in 33 ways by the real tools. 27 were read rightly under a name with no suffix, and none wrongly. Refused were two files of LZMA with unusual settings, xz with a window of 192 MiB,
an encrypted zip, a zip with bzip2 that was written to a pipe, and `zip -0 - -` between two pipes, which `unzip` does not read either.

## What remains

A storm of valid lines that was compressed twice [still passes the bound](bugs/a-file-that-expanded-without-end.md). UTF-16 with neither a mark nor any line's end, in a script above U+2000,
can equal a line in a legacy encoding; it is refused only if it looks binary. A zip's comment is passed over, as `unzip -p` does.
