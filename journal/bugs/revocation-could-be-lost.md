# Two changes of the federation's file at once lost one

## How it showed

A model that tested revocation reported it. Of eight revocations at once, seven then failed, since they also shared one draft.

## The cause

Each command read the file and wrote it anew, without a lock.

## The fix

All four commands that write it hold the lock on the home from before they read.

## The test

`FederationChangeTest.revocationsAtTheSameTimeAllTakeEffect`.

## What it costs

A revocation waits while `replace-key` asks the sites.
