# A signer can delete its parts after its audit

## How it showed

A review of the protocol suspected it, and a model tried it in the simulation, on an output with f+1 copies. Two minutes after the commit, one of its two signers lost its parts.

| That signer | 65 minutes later |
|---|---|
| is correct | The output had two copies again |
| claims to have the parts still | The output had one copy, and every site said `ready` |

## The cause

Signers audited each other once, after the commit. The first verdict was to leave that, since no audit is a guarantee. But a deletion then stayed hidden for good, where a correct site's loss is found within the hour.

## The fix

The audit is repeated after each periodic scrub, for output with fewer than 2f+1 copies. A site begins one every 8 s at most, so a mute peer keeps few jobs in memory. They end once half of the site's share of the job's traffic is spent.

## What no audit can mend

An audit shows only that a site had the bytes when it was asked. Take a liar that deletes them just after an answer, and an honest site. Until the next question both send the same messages, so the others say `ready` beside both or neither.
A liar can also keep the bytes, pass every audit, and refuse to send them. Neither loses anything while at most f sites are faulty: of f+1 signers one is correct.

## The tests

`RestorationScenarioTest.aSignerThatDeletesItsPartsAfterItsAuditIsFoundOutByALaterOne`. `untilThenSomeSiteIsNotReady` is expected to fail.

## What it costs

About 170 bytes an hour for each large output, and each signer reads up to four of its parts once more.
