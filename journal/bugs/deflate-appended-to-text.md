# Deflate that was appended to text dropped payments

## How it showed

A bank's file was whole lines, and then a zlib stream of 3,000 more. Settlement committed 17,000 of 20,000 payments. A model that tested the night from outside found it.

## The cause

`AppendedStreams` knew each format by its header. Deflate's has two bytes, with which text starts too, so it had been left out.

## The fix

Where those two bytes stand and no UTF-8 follows, a kibibyte is inflated. It is deflate if it ends with the right checksum, or has no error so far. [The decision](../what-was-joined-to-a-text.md) has the options that lost.

## The test

`JoinedFilesTest` at five levels of compression, and `InvalidFilesTest.compressedDataStopsTheNightWhereverItStartsAndWhateverTheLimit`.

## What it costs

A reader of byte lines keeps a kibibyte ahead of the current line, where it kept 17 bytes. Deflate that is damaged in its first kibibyte is still taken for bad lines.
