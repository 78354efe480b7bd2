# Closing a client now and then logged a stack trace

## How it showed

`EarlyRefusalTest` failed once in a full build: a refused `submit` printed gRPC's "Panic!" after its one line.

## The cause

A thread of the client was still starting a call while the client ended the network's threads.

## The fix

The client waits for its own threads before it ends those of the network.

## The test

`SitesTest`. The race itself did not show again in 6,000 runs, with or without the fix, so its cause is read from the one stack trace.

## What it costs

Closing a client may take up to 2 s longer, if one of its threads does not heed an interrupt.
