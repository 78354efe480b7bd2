# Replacing a site's key, and revoking a client

Nothing here was measured; the options were argued, and only the chosen one was built.

## The problem

A receipt is checked years later, offline, against the federation's file. So a replaced key must stay in that file. But the usual
reason to replace a key is that someone else has it, and nothing that is signed carries a time that a thief could not choose.
The register needs the old signatures as well: a site that has lost its disk learns every past decision from a peer, and checks each.

| What a retired key counts for | What a thief can then do |
|---|---|
| Everything | Be that site for ever. With one lying site he has the f+1 statements for a wrong result |
| Only precommits, so that old decisions verify | One liar, the thief and one correct site's precommit from a round that decided nothing make a false decision. And keys add up: three retired keys are a quorum |
| Whatever bears an earlier date or a lower serial | Write that date |
| Nothing; the sites sign all decisions anew | Nothing, but the receipts that clients already hold stop verifying |
| **Only the values that were decided before, listed by digest** | Sign a true decision once more |

The list was chosen. It costs 50 bytes of the file for each decision, so 100 KB for a thousand jobs. A Merkle root would keep the file
small, but a receipt issued before the change has no path to it, and would need a second file to be verified.

The list is one more thing that its maker could falsify. An entry that is missing is caught by every site that holds that decision. An extra
one is of use only with three signatures, and is caught by making the list again: the command gives the same bytes for everyone,
so operators compare one fingerprint as before.

## The journal across the change

My first plan was to treat the site with the new key as one that has lost its disk, which the register already handles. That needs all three
peers, throws away locks for no reason, and does nothing for the *other* sites, whose journals hold the old key's signatures too. Reading
the code that restores a journal showed four places:

| In the journal | With the old key gone | What is done |
|---|---|---|
| A decision made after the list was taken | No client could verify it again: an acknowledged result, lost | The site refuses to start |
| A lock or a doubt with the old key in its proof; a running job's statements | Peers cannot check the lock, so two locked sites and two unlocked ones block the name for good | The site refuses to start |
| The old key's mark | The start would crash on it. A thief may also have signed the highest serial there is | Dropped |
| The site's own votes on an open name without a lock | Peers would not see them | Signed again, unchanged |

Refusing costs nothing, since the former file still works and ends what is open. Refusing on *every* open name would have been simpler, but a
name whose value can never gather a quorum stays open for ever, and would have blocked every change.

So keys are replaced between jobs. Changing them under a running job would mean deciding the change in the register itself, with every vote
naming its epoch. For an event that comes once in years, and a job that runs for minutes a night, that was not worth reopening the model.

What remains: until a site has the new file it trusts the thief, who counts among the f as before. So does a verifier with the old file, for ever.
And a liar that kept a decision to itself while everyone changed keys finds the correct signers still locked on it, so they refuse the change.

## Clients

A revoked client needs no list. Its request is only ever judged when a site is asked to support a value; three sites' signatures on a decision
show that it was allowed at the time. So the role is checked there, and again on each call, and never in a receipt. Checking on the call alone
would let a lying site carry a revoked client's request into the register.

Roles are a ladder and not a set, because a client that submits must read in order to verify. A revoked client still passes the TLS handshake, and
is then refused in words: a failed handshake looks like a dark site, and a script would have retried for ever on exit 4.

The file is read only at a site's start. Reading it again while running would put a second version of the federation inside the core, to
save a restart that the protocol survives anyway.
