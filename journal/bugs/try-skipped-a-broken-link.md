# `try` left out a link whose target was away

## How it showed

A model that checked clients' requests against the promises gave `try` a table of two files, one of them a broken link. It exited 0, and wrote the sum 100 for 700.

## The cause

A trial kept the regular files under its input, and passed over all else.

## The fix

A trial refuses whatever is neither a file nor a folder, by name, as `dataset put` does. It also refuses two files whose names the locale decodes alike, of which it kept only one.

## The test

`SampleTest.aLinkIsReadOrRefusedButNeverLeftOut`.

## What it costs

Nothing.
