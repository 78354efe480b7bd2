# The number of stripes decides whether counters fit

## How it showed

A job with 200 counters committed in one stripe and in eight, and failed in 64. A model that tried suspected wrong answers on running processes found it.

## The cause

Each stripe has an equal share of the 256 KiB, even if all have the same names.

## Why it is not fixed

Each stripe's totals are signed by its own f+1 sites, so the outcome must show each stripe's. These designs were weighed, and none was built:

| Design | Why not |
|---|---|
| The whole room for each stripe | 16 MiB, in a proposal of 2 MiB |
| The names once, and each stripe's values | 5,000 values of eight bytes in 64 stripes take 2.4 MiB. And each stripe would have to be allowed the whole room in a coordinator's heap, until all names are known |
| Only the job's totals, checked by a hash that adds up | It needs some 2 KB in each statement, 64 times the heap as above, and a new failure that no single stripe can see |
| Charging a counter its size on the wire | It fits these 200, but not 400 |
| The room of 64 stripes for every job | Jobs that run today would fail |

`CountersScenarioTest.countersThatFitOneStripeFitAnyNumber` is expected to fail.
