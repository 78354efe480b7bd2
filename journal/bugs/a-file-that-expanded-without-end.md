# A file that expanded without end

## How it showed

One bank delivered two files of 332 bytes: zstd inside bzip2 inside bzip2, each of 236 TB of line feeds. Their maps held every core at every site, and always showed progress.

The review of commit 4742309 reported it.

## The cause

The kernel bounded the layers of compression, but not the bytes. An inner decoder could also work through empty members for ever, without yielding a byte.

## The fix

`BoundedLayer` counts what each decoder yields, and fails the job with the file's name at a bound that follows from the stored length alone.

| What a decoder yields | At most | Why |
|---|---|---|
| The content | 1 GiB plus 32,768 times the stored length, and never over 2 TiB | One layer of gzip, xz or zstd cannot pass that ratio, so a storm of repeated lines is read |
| The input of another decoder | 16 MiB plus 16 times the stored length | Compressed data hardly shrinks again. This bounds the work of a decoder that yields nothing |

Every layer reports progress, so such a map can be cancelled. xz's windows are used again, since each block of a few bytes could otherwise have 128 MiB cleared.

A bank can still buy work at the ratio of one layer: a file of 10 MB may hold 300 GB. Nothing tells that from a storm. Cancel the job, and derive a dataset without the file.

## The test

In `InputFormatsTest`: `aSmallFileThatExpandsWithoutEndFailsTheJob`, `aDecoderThatIsFedWithoutYieldingAByteFailsTheJob` and `aFileThatWasCompressedOnceIsReadHoweverWellThatWent`.

## What it costs

Gigabytes of a single byte in bzip2, and one compressed file of over 2 TiB, are refused.

At first a storm of over 1 GiB that was compressed twice was refused too, though the main job must take a line that is sent millions of times. Such a file may now have 12,000 times the size of its inner file, up to 16 GiB or about 100 million lines: `aStormOfValidLinesIsReadEvenIfItWasCompressedTwice`.
The two files above have a higher ratio, and still fail within 2 GiB. A file of a kilobyte that repeats a line can now hold a map for 16 GiB in place of one. Without that cap it could for 190 GB.
