# Two sites with one store counted one disk as two copies

## How it showed

A model that tested the operator's tools from outside suspected it, since nothing in a store named its site.

## The fix

The mark that [names a store's federation](another-federations-store-was-scrubbed.md) names its site too. For any other site the store fails, and says whose it is.
Not every store can create a file only if it is absent, so two sites may both leave a mark. The first by name then keeps the store, and the other fails at its next command.

## The test

`ForeignStoreTest.aSecondSiteMayUseACopyOfAStoreButNotTheStore`.

## What it costs

Whoever gives a site a copy of a peer's store must delete the mark, as the message says.
