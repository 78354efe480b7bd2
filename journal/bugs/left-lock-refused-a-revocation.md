# Another user's lock refused a revocation

## How it showed

A model that tried to break [the lock on the home](revocation-could-be-lost.md) ended one user's `federation admit` in a shared home. Another user's `federation revoke` then failed with "cannot lock".
It also saw that `federation revoke --home typo/x` made that folder.

## The cause

Locking needs the right to write the lock's file, which had its maker's umask. Taking the lock makes the folder, and came before any look at it.

## The fix

The empty file is made writable for all, and only then linked to its name. Where there are no modes or links it is made as before. A draft of the federation's file that was left behind is deleted, not overwritten.
All changes but `create` read the federation's file before they lock.

## The tests

`FederationChangeTest.anyUserOfTheHomeCanOpenItsLock` and `aMistypedHomeIsNotMade`.

## What it costs

A command that is killed just as it makes the lock may leave another empty file, which is in nobody's way.
