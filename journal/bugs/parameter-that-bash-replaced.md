# Bash replaced a parameter

## How it showed

`-D UID=1001` arrived as 0, with a valid receipt. A tester found it, on running processes.

## The cause

Bash sets some variables itself.

## The fix

A parameter with one of Bash's own names is refused.

## The test

`StreamingShellTest.aParameterArrivesUnchangedOrIsRefused`. It asks the installed Bash for its variables, so a new one cannot slip through.

## What it costs

Such a parameter must be renamed.
