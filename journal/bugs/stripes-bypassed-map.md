# Stripes bypassed an overridden `map`

## How it showed

A `ValidatingMapper` that overrode `map` had 600 of 600 totals wrong in six stripes, with a valid receipt.

The review of commit 4742309 reported it.

## The cause

With stripes the kernel called `mapValid` and `mapInvalid` itself, and never `map`.

## The fix

The path that handed each stripe's mapper its own lines is gone for a user's job: [one mapper sees every line](stripes-changed-a-users-result.md), as without stripes.

## The test

`StripedUserJobsTest.aJobThatKeepsStateGivesTheResultOfOneStripe`, whose mapper overrides `map`.

## What it costs

As [there](stripes-changed-a-users-result.md#what-it-costs): with four sites, a user's striped job maps twice as much.
