# A stripe key that narrowed the line lost lines

## How it showed

A job whose stripe key moved its view of the line had a certified result that lacked lines, in six stripes but not in one.

The review of commit 4742309 reported it.

## The cause

The view that the job's code had moved was handed on to the mapper.

## The fix

The path that handed each stripe's mapper its own lines is gone for a user's job: [one mapper sees every line](stripes-changed-a-users-result.md), as without stripes.

## The test

`StripedUserJobsTest.aJobThatKeepsStateGivesTheResultOfOneStripe`, whose job narrows the view.

## What it costs

As [there](stripes-changed-a-users-result.md#what-it-costs): with four sites, a user's striped job maps twice as much.
