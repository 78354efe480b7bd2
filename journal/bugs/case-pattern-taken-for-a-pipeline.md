# A pattern of `case` was taken for a pipeline

## How it showed

The correct command `case $f in *.csv|*.txt) cat;; *) cut -f1;; esac | sort` was refused. A tester found it, with `try`.

## The cause

The reader of shell commands took the bar between two choices for a pipeline, inside a `case` that is a stage itself.

## The fix

A bar before the parenthesis that ends a pattern starts no pipeline.

## The test

`StreamingShellTest.nothingElseIsTakenForOne`.

## What it costs

Nothing.
