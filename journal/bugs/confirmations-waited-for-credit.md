# Each window of confirmations waited for credit

## How it showed

A liar sent one junk pledge twice a second, and the job took 3.8 runs, where 2.5 are promised. Without any fault, a job of 40 maps and 256 short reduces with little data took 45 s for 33 s.

A tester found it, in the simulation, while attacking [the budget for guesses](guesses-added-up.md).

## The cause

A site earns its messages with pledges, votes and intermediate data. One that is in debt waits a tenth of the job's age before each message that is not urgent. Slow maps run up
such a debt, and so does a liar that makes the site answer. That used to delay a round once. Since the budget, a site sends only 32 confirmations ahead of its peer's, so it waited once for each such window.

## The fix

A message with 16 confirmations for one peer does not wait for credit. If a window of 32 is full and no message is under way, one of the two sites holds at least 16 of its confirmations,
so that site sends. Sixteen tasks earn one message anyway, and the message still counts against the credit.

## The tests

`BudgetCostsScenarioTest.aLiarThatUsesUpASitesMessagesCostsTwoAndAHalfRuns` and `withoutAFaultManyShortReducesDoNotWaitForMessages` fail without the fix.

## What it costs

A site in debt sends up to one message for each 16 confirmations to a peer, which is the pace of a site with credit. The bounds on traffic are unchanged.
