# One odd key put all work into one stripe

## How it showed

A job of two rounds was striped by its first field with the separator, as the guide advises. Beside 90,000 accounts of one length, one line had `UNKNOWN`, and one of eight stripes got all accounts. A model that tested earlier fixes from outside found it.

## The cause

[The fix for fields of varying length](first-field-failed-a-striped-job.md) ends cuts at the first byte in which the sampled keys differ. It did so even for keys that end in their separator, none of which can begin another.

## The fix

Cuts stay whole if all sampled keys end in one byte and have it nowhere else. The cuts of a `StripeKey.Within`, and so the settlement's, do not depend on that.

## The test

`FirstFieldStripesTest.soAreFieldsWithTheirSeparatorBesideAnOddOne`, and `aLastByteThatAllFieldsShareIsNoSeparatorIfItAlsoOccursInThem` for the other side.

## What remains

The cuts are still shortened if one sampled key lacks the separator, or has its last byte twice. So they are if a sampled key without one begins the others, though no reducer may in fact add to it. Whole cuts could fail such a job, and nothing tells beforehand whether they would.
