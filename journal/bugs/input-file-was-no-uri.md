# A mapper's input file was no URI

## How it showed

A mapper took refunds for orders, with a valid receipt. A tester found it, on running processes.

## The cause

`mapreduce_map_input_file` was a relative path, which `*/refunds/*` does not match.

## The fix

The file is `quorate:/PATH`.

## The test

`StreamingShellTest.theInputFileIsAUri`.

## What it costs

A script that compared the input file with a relative path must expect the prefix.
