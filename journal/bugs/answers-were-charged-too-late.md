# Large answers escaped the clients' limit

## How it showed

A model that tested from outside saw coordinators grow to 2 GB under lookups of a large outcome. That run was not repeated.

## The cause

An answer was counted only once it was encoded, so hundreds were encoded before the connection closed. Each waiting lookup also held its own copy of the decision, and a list's answers were not counted at all.

## The fix

Every answer asks for room before it is encoded (`RationedAnswers`). Without room the call ends as busy, which clients repeat. A lookup keeps no decision while it waits, and a list sends a large one as soon as it has read it.

## The test

`LimitsTest.listsThatAreNotReadHoldNoMoreThanTheShareAndNoneEndsShort`.

## What it costs

A lookup reads its decision twice. A list is charged 2 MiB, for its names.
