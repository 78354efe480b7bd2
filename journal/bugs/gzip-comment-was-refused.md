# A gzip file with a comment was refused

## How it showed

A file that `gzip -t` accepts failed the job if its comment had 32 characters and a LF, even as its last byte. Models that tested from outside found it, with one line and with two.

## The cause

[The guard against lines that a decoder skips](lines-that-vanished-in-a-format.md) took every such comment for hidden data.

## The fix

A comment of up to a kibibyte passes, unless one of its lines has eight fields.

## The test

`InputFormatsTest.aCommentOfGzipMayHaveLinesUnlessTheyAreRecords`.

## What it costs

A few lines with fewer fields that somebody has put into a comment are skipped, as every decoder skips them. A payment is never among them.
