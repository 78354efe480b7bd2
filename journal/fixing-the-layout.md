# Fixing a job's layout before its input is there

Date: 2027-01-05
Status: Stands. The times are simulated.
Problem: A prepared map is of use only to a job with the same splits, partitions and stripes, at the same sites. All of these followed from a dataset that does not exist yet.
Options: Bind the layout in the register; keep it in a file at the client; let the engines remember it beside their outputs, and believe f+1 of them.
Result: The engines remember it. Nothing is bound, the coordinator keeps nothing, and a job that is not prepared asks no further question.

Only the last option was built. A name in the register is bound for ever, so a first call with a mistaken option could not be undone, and each night
would add a decision. A file at the client fails as soon as cron and the operator are on two machines. A layout that is lost with the outputs loses nothing more.

## What is believed

Each site's view lists its layouts, with one digest in place of the parameters and one for the shipped files. `submit` asked for the views already, beside its other questions.
It waits for a quorum of them, which the binding needs anyway, and gives the rest a grace only if some layout has fewer than f+1 claims. One correct site among f+1
has the layout from a client, so a liar cannot bring in stripes that put every key in one. No result depends on any of this: the engine checks each output's identity itself.

Every `prepare` sends the whole layout to every site, so a site that forgot it joins again. Two first calls at once may fix two layouts. Later calls take the one with more outputs.

The stripes' starts need f+1 equal samples, but sites receive files at different times. Each site therefore lists the 256 files with the least hashes of their paths.
The client takes the 2f+1 sites that are best supplied, and has everyone sample the bytes that those all have. A first version tried every set of 2f+1 sites, which does not end for a large federation.
If the first files are unlike the rest, the stripes are uneven. That costs time only.
A first file of ten bytes once put the whole night in one stripe, so cuts that leave a stripe empty are not taken from under 1 MiB.
While a correct site has no files or answers late, a liar is among the 2f+1, and can shrink the sample, though [no longer to a few lines](bugs/liar-shrank-the-sample.md).

The size of the night is a guess: four times what has arrived, and 4 GiB at least, unless `--expect-size` says it. No default suits both 4 GiB and 60 TB.

## Where the job runs

`--prefer` could not pin the job to its maps. The proposing site moves an absent site to the end of the order, which gives nearly every stripe other owners.
A request therefore carries a `SiteAssignment`, which stands even if a site is dark. That site's stripes are taken over at once.

A lost site's stripes usually go to three different survivors, so which standby takes a stripe depends on who was lost. Preparing for every loss would map each stripe at all four sites,
a third more CPU than `--replicas 3` asks for. Instead the standbys keep their fixed order when only some of them have the maps. One survivor may then reduce two more stripes instead of one.
With `--replicas 4` they are spread as usual.

## Votes that come all at once

The takeover rules needed one change: a reused map counts as a finished task when a site is watched for idleness. In eleven simulated shapes of job, no standby starts without a fault.
These are seconds from submit in the simulation's target-shaped setting, with one map in fifty late. The last column is the worst of five moments for each owner.

| Stripes | Each map is kept at | No fault | A site has lost its outputs | A site goes dark |
|---|---|---|---|---|
| 1 | no site | 288 | | |
| 1 | 2 sites | 60 | 285 | 350 |
| 1 | 3 or 4 | 60 | 145 | 123 |
| 6 | no site | 259 | | |
| 6 | 2 sites | 32 | 259 | 274 |
| 6 | 3 | 32 | 68 | 55 |
| 6 | 4 | 32 | 68 | 47 |

Three things are worse than in an ordinary job, because the run that an allowance is measured by is so much shorter. A site that loses its outputs is taken over, and gets a demerit. So is a site of one-core machines
that needs a second wave of reduces because a wrong kept map has put one of its machines in quarantine; we had expected no takeover there. And a head start is sized by the pace of the first votes, so it becomes a takeover at once.
