# A file's last CR was dropped

## How it showed

`sort` turned `a\rb\nbc\r` into `a\rb\nbc\n`, though a lone CR is data in a Java job. A model that tested the engine from outside found it.

## The cause

`LineReader` dropped a line's last CR without asking whether a LF followed. A test expected that.

## The fix

It drops only the CR of a CRLF.

## The test

`TextInputTest.aMarkAndCrlfGiveTheCleanLinesInAnyCompression`, whose expectation was corrected.

## What it costs

Nothing.
