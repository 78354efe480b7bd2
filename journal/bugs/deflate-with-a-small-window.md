# Joined deflate with a small window dropped payments

## How it showed

A zlib stream with a window of 4 KiB was joined to payments. Settlement committed without its 300 lines. A model that tested the fixes to input from outside found it.

## The cause

`AppendedStreams` knew only the four headers of the largest window. The new test also showed that an uncompressed block was passed over if its length happened to be UTF-8.

## The fix

The table of first bytes has all 32 headers of RFC 1950, so a valid line still costs one look-up. Some, such as `HK`, are everyday text, so their fixed codes count only with the right checksum or a control byte. An uncompressed block is known by its length and the complement of that.

## The test

`JoinedFilesTest.deflateWithAnyWindowFailsTheJob`. `paddedTextThatStartsLikeDeflateWithASmallWindowIsRead` guards the other side.

## What it costs

Text that is not UTF-8 pays for a trial at more pairs of bytes. This was not timed. A whole file with a small window is still not decoded.
