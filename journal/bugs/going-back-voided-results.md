# Going back to 0.1.0 put acknowledged results out of reach

## How it showed

A model that tested the operator's tools from outside found it. It committed a job with `--priority high`, and went back to 0.1.0 as the guide allowed.
All sites became ready. `get` then exited 5 and called more than f sites faulty. Jobs with two inputs and jobs of statements did the same.

## The cause

A signed request had gained fields, and a release rejects a signed message with a field that it does not know. The journal's format was still 2, so 0.1.0 started on it.
Only a comment said when to raise that number.

## The fix

The journal's format is 3 and the protocol's version 8, so both earlier releases refuse the journal. The guide no longer offers a way back.
A test pins the format to a hash of the `.proto` files that hold stored messages, so the next new field cannot pass without a decision.

The format used to be raised with the first change to the journal. A site may write to its store before that, so it is now raised before the core's first turn.
A start that is refused still leaves it alone, because the former release may have to end an open job.

Hashing only the messages that are stored was considered. That takes a list of them, and a new one would be forgotten just as the number was.

## The tests

`UpgradeTest.aCoordinatorNotesTheVersionOfItsJobsAndRefusesAJournalWithAnOlderOne` and `StoredSchemaTest`. `JournalTest` and `StoredDataIT` open journals of formats 1 and 2.

## What it costs

An upgrade cannot be undone, and all sites must take it together. The pin also has to be renewed for a field that is only sent and never stored.
An earlier release checks no number but the journal's. An operator who moves the journal away can therefore still start one on a newer store; the guide says never to.
