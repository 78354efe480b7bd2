# A site that was rolled back was ready without its input

## How it showed

A tester found it on running processes. A site was refilled with a dataset, and another site with a new disk counted that copy and said `ready`. The first site was then
restored from a backup older than its copy. It said `ready` too, with two holders left.

## The cause

Only a site's own journal told that it had held the dataset ([the rule](ready-without-its-input.md)). A site whose journal is shown to be old already assumes that it held every dataset.
But only a later vote in the register showed a journal to be old, and a refill takes no vote.

## The fix

A site that gains a dataset uses up a serial number, as a vote does. Each message in which it claims to hold a dataset carries its signed [mark](../../docs/internals/register.md).
So whoever counts it as a holder can expose a journal from before it was one, and does so at the site's next start.

| Option | Why not, or why |
|---|---|
| After every start, a site owes every dataset | One liar could then keep a site unready that was only restarted, and never had the dataset |
| Peers remember who held what | A journal entry for each dataset and peer, a rule for forgetting it, and f+1 witnesses, since one may lie |
| **Gaining a dataset moves the mark** | Chosen. The site signed the mark itself, so one witness is enough, and no liar can make one up |

## The test

`ReadinessScenarioTest.norIsASiteThatIsRolledBackToBeforeItWasRefilled` and `whicheverPeerIsSlowToAnswerItAfterTheRollback`, which both failed before. `RestartIT` does the same on processes.

## What it costs

- A signature and about 100 bytes in each message that claims a dataset, and a journal write at each peer. The field is new, and sites of the same protocol version that lack it skip it.
- More rollbacks are exposed, and such a site must hear all three peers before it votes again.

## Its limits

They are those of every mark. A site hears 2f peers at its start, so its claim must have reached all but f of them. A site that never told anyone of its copy has not been counted either.
