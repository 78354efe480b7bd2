# Passing errors used up the tries that the right result needed

## How it showed

Two sites kept computing the right result of a task, and never agreed on it. Each had one bad machine of two, and no other site could help.
The authors of other fixes found it, on new seeds of the simulation. A sweep over pairs of defects then showed it in 20 of 156 cases.

## The cause

Such a site cannot reproduce a result on another machine, so it votes only once a peer has confirmed it. But a result is
[compared with four of a peer's pledges at most](a-machines-next-error.md), and the peer pledged every flipped bit. When it came to pledge the right result, no try was left.

## The fix

- After three results for a task, a site pledges only one that it has had twice. A passing error never comes twice, so the fourth try is kept. `ProbeReports` has the rule.
- A task that looks random at 2f+1 sites is excepted, as long as no result has recurred at the site. Sites that are mended together then still agree at the next probe.
- Once either site has had four results, only the peer's newest is compared. Three old errors used to take three tries at once.

A liar has no more guesses than before.

## The test

`BadMachinesScenarioTest.passingErrorsLeaveATryForTheRightResult`, and `LongStallScenarioTest.untilThreeSitesHaveOnlyOneBadMachineEach`, which took 264 s and now takes 109 s. No case of the sweep stalls.

## What remains

[A later fix](only-steady-machine.md) ended these stalls and the one below, unless the bad machines repeat their errors or cannot run the task.

The tries still run out in two cases. Each needs a stall on wrong results, after which no site that can compute has two sound machines, or only sound ones.

- A site had three passing errors, and then one that recurs. No peer can tell that from a liar that guesses.
- A task looks random at 2f+1 sites, and one site gets a sound machine some minutes before the next. Of 150 random histories in which every machine began bad, 31 stall, where 40 did.

Mending or removing one bad machine ends the stall, as its reason advises. More tries would end it too, but each is a guess for a liar.
Without the exception, sites that are mended together took 140 s to commit instead of under 49 s. A pledge could say whether its result has recurred; that was not built.

## What it costs

A site that has had three errors needs a second run before it pledges: one more probe, or two beside a bad machine. Nothing changes without a fault.

## A stall that the fix has added

A tester found it in the simulation. Once a site has had four results, two right ones are never compared if neither is its site's newest. It needs a faulty site, one without the input, and a bad
machine at each of the other two. 16 of 80 timings then stalled for good (`StalePledgeScenarioTest`).

| Tried | That case | Three sites with one bad machine each, after a stall |
|---|---|---|
| Compare older pledges again, or with up to two or three of the tries | commits | stalls for over an hour |
| Spend at most one try on them | stalls | commits |

The rule stays, since the second case needs no faulty site once the stall is over. Both come from the limit of four tries, which never renews.
