# An engine kept a forgotten job through a rebuild

## How it showed

A model that [judged the simulation's eased rules](../eased-rules-of-the-simulation.md) found it by reading. No wrong result was produced.

## The cause

An engine outlives a killed coordinator, and knows an open job only by its ID. A rebuild may forget a job that nobody had acknowledged, and its ID may then be bound to another.
A site that learned of that before it had greeted its engine would keep the ID open, and vote for the old job's results. The simulation could not show it, since it ended every engine before a rebuild.

## The fix

`site rebuild`, and a start without a journal, end an engine that is still running.

## The test

`ForgottenEngineTest`.

## What it costs

Such a site loses its kept map output.
