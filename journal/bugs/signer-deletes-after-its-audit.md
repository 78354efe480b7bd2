# A signer can delete its parts after its audit

## How it showed

A review of the protocol suspected it, and a model tried it in the simulation, on an output with f+1 copies. Two minutes after the commit, one of its two signers lost its parts.

| That signer | 65 minutes later |
|---|---|
| is correct | The output had two copies again |
| claims to have the parts still | The output had one copy, and every site said `ready` |

## The verdict

It is real, it loses nothing while at most f sites are faulty, and no audit can mend it.

Of f+1 signers, one is correct, and has the parts. To lose that copy while the liar lies takes f+1 faulty sites at once.
An audit shows only that a site had the bytes when it was asked. A liar can keep them, pass any number of audits, and then refuse to send them, which to everyone else is the same as deleting them.
So repeating audits, or auditing old jobs after a restart, would change no guarantee. Only more copies would: a job with 2f+1 replicas has them, at the price of the added work.

Nothing was changed.
