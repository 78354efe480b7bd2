# Stripes changed a user's result

## How it showed

A job had one certified result in one stripe and another in six. Its mapper remembered a header line, and saw it in one stripe only, so 502 of 600 totals were wrong.
[A stripe key that narrowed the line](stripe-key-narrowed-the-line.md) and [an overridden `map`](stripes-bypassed-map.md) had the same cause.

The review of commit 4742309 reported it.

## The cause

There were two ways to map. With stripes, each stripe had a mapper of its own, which saw only that stripe's lines. That is the same only for code that carries nothing from line to line,
and nothing checked that. Combiners, earlier rounds' reducers, counters of empty partitions and maps of several splits had the same flaw.

## The fix

- One mapper sees every line of its split, as without stripes. `DealingContext` hands each pair to the stripe of its key, and the counters to the last stripe.
- The combiner is new for each key, as the reducer was already. The reducer of an empty partition adds nothing to a counter.
- A user's job of several rounds has one stripe. A new reducer for each key of an earlier round would have been far slower than no stripes, and the next combiner would still have seen other groups.
- A user's map never reads several splits.
- The sample that cuts the stripes does not ask a user's `ValidatingMapper` about its lines. One that needed its header threw there, and failed only in several stripes.
- Only classes in the project's own packages keep the shortcut. The job's class decides, and not its plan or its interfaces, so no job inherits it. The client gives such a class
  stripes only if its jar is the client's own, byte for byte.

## The test

`StripedUserJobsTest` compares random stripes and scans with one stripe, for a job whose mapper, combiner and reducer all keep state.
`SubmitTest.keepsAUsersJobInOneStripeIfMoreCouldChangeWhatItsTasksSee` covers the layouts.

## What it costs

Each site that shares a user's striped job runs its mapper on all lines: with four sites, twice the mapping. A user's job of several rounds runs at f+1 sites only. If one was bound in several
stripes before this change, its tasks now fail, so its lost parts can be copied but not recomputed. Settlement and sort cost what they did.
