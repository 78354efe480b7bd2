# Counter lines of a streaming command were lost

## How it showed

A model that tested streaming from outside wrote a counter line after a progress message that ended with a CR, and another with an amount of 19 digits. The job was certified without either counter.

## The cause

`ErrorOutput` ended lines only at LF, and had a pattern of its own for a counter line, with at most 18 digits.

## The fix

It ends lines at CR too, and follows the rule in Hadoop's source: trim, cut at commas, and read a long. A counter line of over 4 KiB was lost too, and now counts.
One difference is kept. Hadoop cuts a name of over 64 characters and a group of over 128, which can merge two counters. Quorate keeps them whole.

## The test

`StreamingTest.counterLinesAreReadAsHadoopReadsThem`.

## What it costs

An amount with a space before it used to count here. Hadoop drops that line, and now Quorate does.
