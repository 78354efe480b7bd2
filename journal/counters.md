# Counters that a driver can believe

This is the first design. Three bugs have changed it since: [lost totals](bugs/counters-lost-with-their-signers.md),
[a flipped counter](bugs/flipped-counter.md) and [too many counters](bugs/too-many-counters.md).

## The problem

A Hadoop driver may loop until a counter is zero, so the totals are part of its answer. Each task's counters are inside its digest, so a
site that has computed every task with the agreed result knows the right totals. But a client only had the sites' word, and took totals
that f+1 of them reported alike. Two things leave fewer: a site that signs its statement and then goes dark, and a standby that takes
over so late that it skips the reduces that have their statements. The adapter then threw when the driver read a counter.

## Options

None was timed. The sizes are arithmetic.

| Option | Why not |
|---|---|
| Put the counters into each vote's result, so that every site can add them up | A Hadoop map has five, about 350 bytes, and a result is revealed four times. That alone breaks the floor of 1 KB a task |
| Put the totals into the statement | Their size has no bound across tasks, and a statement is sent many times, inside the outcome too |
| Check one site's figures against the round digests | Every site would keep every task's counters for ever |
| Run the job again under another ID when a driver asks | No change to the protocol, but a whole run, and the input may be gone |
| **Put the totals' digest into the statement** | Chosen |

## The rule

A task's result has one more bit: whether it has counters. If any agreed task has, a site signs only when it has computed every task,
and adds the digest of the totals. Statements count together only if their digests are equal. So the receipt pins the totals, and the client
takes them from the first site that shows the right ones. That also ended the command's polling for them.

The bit is needed. Without it a standby that had run only the reduces without counters would honestly sign for none.

My first version let a standby skip the parts that had their statements. On paper, a liar that signs the right digest for half of
the parts then stalls the job: the standby finishes what it wants, and can never sign. So it now wants every task, and
`CountersScenarioTest` has that liar.

## What it costs

A job without counters sends and signs the same bytes as before. A job with counters loses the skipping,
which only ever helped a takeover after the last vote. A site that signs for wrong totals causes a takeover, and is not blamed, since
no standby can tell which of two digests is right.

The totals live in the signers' journals, saved with the statement; at first they were saved only at the job's end, which
[a review](protocol-review.md) mended. If every signer is dark, nobody can show them, and asking still throws. That takes more than f sites.

## How it was seen

A third of the simulation's jobs now have counters, and the oracle checks the digest in every statement and outcome. The build's seeds
and 30,000 more (2,000 to 31,999) passed at e15850a. On a lab, site a withheld its statement, c took over, and b and c certified
the job. With a and b then killed, the same command printed the same counters, which only c could have supplied.
