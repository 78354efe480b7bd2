# The console believed a file's time

## How it showed

An adopted file from a bank whose clock was ahead was `after_close`. A model that tested the night from outside found it.
The reverse was known from reading: a file that was replaced after the close by one of the same length, with an old time, stayed `in`.

## The cause

The console compared the file's time, which the sender sets, with that of the binding.

## The fix

It compares digests (`DeliveredBytes`). The store remembers that of each file that has not changed since `adopt` or `prepare`. The console hashes any other file of the bound length itself, 256 MiB in each look, and remembers the answer under the file's stamp.
A changed stamp alone would not do: a `chmod`, or the same file sent again, would page someone.

## The tests

`DeliveriesTest.anAdoptedFileFromABankWhoseClockIsAheadIsIn`, and the three after it.

## What it costs

Each look reads the store's memory of the root's digests. Until a changed file has been read to its end, its time still decides.
The console remembers 10,000 digests of its own, so if more files than that change at once, some are judged by their times until a `prepare` has hashed them.
