# A prepared layout made the sites refuse the job

## How it showed

A night grew far beyond what its first `prepare` had seen. Every `submit` was then refused for too many tasks, though the same job was accepted with `--no-reuse`.

The review of commit 4742309 reported it.

## The cause

The client judged a kept layout by the protocol's limit on tasks. A site's own limit is lower, and depends on its heap, which the client does not know.

## The fix

If the sites refuse a job, and the layout that the client would have chosen by itself has fewer tasks, the client warns and offers that one. An ID is still bound only once.

## The test

`KeptLayoutsTest.aLayoutThatTheSitesHaveNoMemoryForIsNotUsed`.

## What it costs

One more offer, and such a job computes all its maps.
