# A revoked client's open calls went on

## How it showed

A model that tested revocation reported it.

## The cause

Rights were checked only when a call began.

## The fix

A site closes all connections of a client whose role is lowered, or that loses a folder.

## The test

`LimitsTest.aClientThatLosesRightsLosesItsOpenCallsAndNoOtherDoes`.

## What it costs

Such a client must also repeat the calls that it may still make.
