# A table with zeros between its fields was called UTF-16

## How it showed

An ASCII table with two adjacent fields of one letter failed Hadoop and streaming jobs. A model that tested the fixes to input from outside found it.

## The cause

Three characters that were each followed by a zero counted as wide text anywhere near the file's end, or near a zero beside a LF.

## The fix

The end of a file is not judged if it is a narrow LF. Amid sound UTF-8, the wide characters must reach the place that is judged, and be six in a row or a whole line.

## The test

`JoinedFilesTest.aTableWithZerosBetweenShortFieldsIsNoWideText`. `oneShortLineOfWideTextFailsTheJob` guards the other side.

## What it costs

Up to five wide ASCII characters that are joined to an unended line pass. Rows with only fields of one character, or six of them, are still refused where a zero touches a LF or the last line is unended.

The separate check of a file's head called rows UTF-16BE if all had an even length and an empty last field, since they are also well-formed lines of ideographs.
They now pass if the head is sound UTF-8, and real ideographs would spell so much ASCII only once in 16 million, by an estimate that takes them for evenly spread: twelve different pairs of characters, or five of lower-case letters.
Kana do not count, since `あいう` is `0B0D0F`. The tests are `aTableOfEvenRowsWithAnEmptyLastFieldIsRead`, `soIsOneOfCodesAndAmounts` and `wideTextWhoseBytesAreAllAsciiStillFailsTheJob`.

A table whose fields all have one character is byte for byte a text in UTF-16, which must fail the job. So it stays refused.
