# A query's error differed between heaps

## How it showed

A join under `error(...)` named row 5 with 100 MiB, and row 1 with 2 GiB. Sites vote on that text, so unlike sites could leave the query stalled instead of failed. A model that tested SQL from outside suspected it.
A first test passed, since its first key, 0, also lies in the first partition that a spilling join reads.

## The cause

The text names the first bad row that DuckDB meets, and spilling changes the order.

## The fix

`RepeatableErrors` runs the failed statement again with 64 MiB, and doubles that until it reaches an error. Leaving the value out of the text would hide which currency has no rate.

## The test

`TaskResourcesTest.anErrorHasTheSameTextWithAnyMemory`.

## What it costs

A failing statement runs at least twice. If it reaches its error with none of those sizes, a site reports the text that it met first, which may still differ.
