# A liar hung the client with colliding hash codes

## How it showed

One site signed for a manifest of a million files that all had one hash code. `adopt` then ran for hours, past its `--timeout`, only to word a warning; `put`, `hash` and `prepare` share that code.
195,000 job names with one hash code did the same to `status`.

The review of commit 4742309 reported it.

## The cause

The client put what a site sent into hash tables that degrade to lists: a `HashSet` of messages, and `Set.copyOf`. It also parsed a site's manifest whole, so four bytes could take hundreds in the heap.

## The fix

Both are kept in sorted collections. A site's manifest goes through the parser that the store uses, which drops unknown fields and bounds the number of files, and a path may occur only once.
The client's other hash tables have few keys, or strings, which `HashMap` sorts when they collide.

## The test

`LiarsCostTest.aManifestWhoseFilesHaveOneHashCodeDoesNotHoldUpAdopt` and `namesWithOneHashCodeDoNotHoldUpAStatus`.

## What it costs

Nothing that was measured. A liar can still cost the seconds that a million files take to fetch and sort.
