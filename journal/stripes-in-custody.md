# One receipt and one custody for many stripes

Date: 2027-01-05
Status: Stands.
Problem: With stripes no site holds a job's whole output, but the receipt and the rules for restoring output assumed that some do.
Options: A receipt and a custody for each stripe; one of each for the job, with parts numbered through it.
Result: The second. Custody already counted copies part by part, so only its turns, its estimate of a copy's cost and its recomputing had to learn of stripes.

## The receipt

An outcome lists one result for each stripe, and a result's digest covers its stripe's number. So a result cannot be moved, and a statement cannot be borrowed.
A statement also names its stripe in the clear. That proves nothing more, but a site must file a statement before it knows the result.
Fields that are zero stay out of the digests, and a receipt written by `fe0d40c` is pinned in the tests.
A settlement job's receipt with six stripes and four sites has 4,060 bytes.

Counters are vouched for stripe by stripe, and the client adds them up. It takes each stripe's totals from any site whose figures match the signed digest.

## Custody

A custody for each stripe was not built. It would have multiplied the announcements, audits, scrubs and resting state of every job by six.
Three rules were wrong as they stood. `StripedCustodyTest` fails if the first or the second is put back.

| Rule | With one rule for the whole job | Now |
|---|---|---|
| Whose turn it is to restore | A site whose turn had come for one part began on all that it lacked. Of a lost site's three stripes, one was recomputed twice | Turns go by stripe, in the stripe's order |
| Whether a copy fits the budget | 450 KB were held against one sender's share of 250 KB, and recomputed | Each holder's load counts: three partners send 150 KB each |
| What is recomputed | The whole job | The stripes that lack a part, in one request, so that they share a scan |

Restoring uses each stripe's fixed order, so one survivor recomputes two of a lost site's three stripes and another none. The even assignment of takeovers depends on who is lost.
Sites that disagreed on that could each wait for the other, and restoring is not urgent enough to risk it.

In a lab with 400 MB of input and six stripes, no part moved without a fault. After one site was wiped, every part had two copies again within 12 s.
An output that is small enough for the budget still gets a third copy of each part, as before.

## A wrong guess

We expected the per-stripe evidence to be the main new traffic. In that lab the sites sent 231 to 301 KiB for six stripes, against 76 KiB for one.
In a simulated run that we took apart, most of the bytes were small batches of votes, each with a signature of its own.
