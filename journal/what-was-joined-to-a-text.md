# Finding what was joined to a text

**Problem.** Compressed data after text was missed if it was [deflate](bugs/deflate-appended-to-text.md) or [began inside a line](bugs/archive-appended-inside-a-line.md), and
[UTF-16](bugs/utf16-appended-passed-in-streaming.md) was missed by every job that finds its own records. Yet a settlement's valid line may hold any bytes, and must never fail.

| Option | Against it |
|---|---|
| Search every byte, in every job | A valid line with a header in a field would stop the night, and the main job would pay for a second pass |
| Search only rejected lines | Data that is appended to an unended line passes for its last field whenever a LF comes before a comma, which is half the time. The header is then in a valid line |
| Look back from a rejected line | The line before may belong to another split, or have left a decoder's buffer |
| **Search every byte of ordinary text. In byte lines, search rejected lines, and any line after which binary data follows** | Two rules |

A payment starts with 36 plain characters, so 16 bytes after a LF that are not plain are never those of a valid line. That test needs no verdict from the mapper, and no other split.

Deflate has no header to speak of, so it is inflated for a kibibyte. Text can decode as fixed codes for some dozens of bytes, until a distance points before the start. The trial is skipped
where 64 bytes of UTF-8 follow, or a table of Hive's with a field that ends in x would pay for one in every row.

**Wrong guesses.** I first took bytes that are no UTF-8 near any last zero for ideographs, which refused Cyrillic and GBK tables with zeros between their fields. And the trailers of xz and zip
were called UTF-16, until the end of a file was judged after its last bytes had been searched.

**What remains.** An archive with neither a comma nor a LF that is appended to an unended valid line leaves a file of valid lines. That [is now found](bugs/short-archive-passed-for-a-last-field.md) unless a LF follows it. By arithmetic that is two in five archives of
110 bytes, which hold one payment, and one in 3,000 of a kibibyte. In byte lines that nobody rejects, as in `sort -D byte.lines=true`, only a line's start counts. A line that is too long is searched for 16 MiB.
