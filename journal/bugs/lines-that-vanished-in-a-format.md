# Lines vanished in a skippable frame

## How it showed

Eight bytes before a bank's text made it one skippable frame of zstd. Its lines were neither used nor rejected, and the result was certified.

The review of commit 4742309 reported it.

## The cause

Decoders pass over some fields without a word: zstd's skippable frames, and gzip's name, comment and extra field.

## The fix

Zstd needs a frame of data. `SkippedBytes` fails a file whose skipped field has a LF and 32 bytes of ASCII text in a row. xz and bzip2 have no field that could hold text.

## The test

`InputFormatsTest.linesThatADecoderWouldSkipFailTheJob`.

## What it costs

A gzip file with a long comment of several lines is refused.
