# Very long lines ran out of memory

## How it showed

The review of commit 4742309 saw six lines of 110 MB run out of memory, where the documents said that 256 MB a core is enough for any input.

## The cause

A mapper is handed a whole line, and a reducer a whole key. A job may allow lines of up to 1 GiB, so no runtime with this API can keep that promise: the line alone is four times the heap.

With 256 MB a core, a job that sorts six whole lines gave this, in one run each:

| Each line, MiB | 16 | 24 | 32 | 40 | 48 | 64 |
|---|---|---|---|---|---|---|
| Outcome | right | right | right, slowly | the engine ended in a reduce | right, slowly | `OUT_OF_MEMORY` |

## What was done

That promise cannot be kept in general, so the claim in [engine.md](../../docs/internals/engine.md) is corrected. It holds for the default limit on a line, 16 MiB, and so for all that a bank can send to settlement.
Sort, word count and any job that raises the limit fail with `OUT_OF_MEMORY` on a line that does not fit. That is a known issue.

## The test

`HarmfulTaskTest.theLongestLinesThatAreAllowedByDefaultFitTheSmallestHeap`, and `aLineOfHalfACoresHeapIsSorted`, which is expected to fail.
