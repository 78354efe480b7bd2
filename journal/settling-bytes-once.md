# How are the same bytes settled only once?

A site refused a duplicate by a mark in its store, which it wrote when it signed for a file. That left two ways to settle a file's payments twice.

1. **Lost marks.** In a trial a night was closed and removed, and three of four sites lost their stores in turn. A refill carries the files of live nights only, so they acknowledged the bytes again.
2. **Two nights at once.** Two deliveries race, and leave the bytes at a and b for one night, and at c and d for another. Neither is acknowledged. But a close asks for only two holders while a site is silent, and a signer did not know the bytes of a seal that it lacked. Both closes were bound, and `adopt` filled the holes.
   This was found by reading, and is reproduced at one site, in `BankDeskTest`.

| Option | Why not |
|---|---|
| A refill carries the marks | It helps only if somebody runs it, and a site cannot tell that it lacks a mark |
| A wiped site asks its peers for theirs | Of the two that must answer, only one may have a mark. To believe one lets a liar forbid any file whose seal it has seen |
| The same, with the seals as proof | Some millions of small files to fetch and write before the site may sign, and seals stop verifying when a bank changes its key |
| The removal lists all that was settled | A night of 60 TB has 480,000 files, and a value has 2 MiB. It does nothing for the second way |
| A close needs 2f+1 holders | No bank could close while a holder is down |
| **A close lists its payments, and a removal those of the corrections** | Chosen. A wiped site already catches up on the register before it answers. Any two closes share a correct signer, who now sees the bytes of both |

Whole digests would have doubled a close, and 50,000 files would not fit a value. Eight bytes do: a match by chance refuses a good file, and never settles one twice.

A close that a site has signed may be bound at any later time, so its payments are synced first, and count until the register has that night's close or removal. Two closes that have blocked each other so end when the bank closes one `--without` the file.

An exact set in memory would let a bank fill a coordinator's heap with 4,000 closes of 50,000 made-up payments. So each bank has a Bloom filter of at most 10 MB, and a match reads the bank's closes again.

The bank's client writes `payments`, and the sites add those of the seals that they hold. A bank that leaves some out gains nothing that one more blank line would not give it: the rule is against accidents.

## What remains

- Two corrections meet only in the quorums of their acknowledgements, and 2f+1 of more than 3f+1 sites need not share a correct one. So both may be acknowledged in a race, but `derive` then asks for a true quorum, which only one can have. That rule has a unit test, and was not tried on a lab of five sites.
- A removal has room for 200,000 corrections, and is refused beyond that. At first it dropped the rest.
- The marks are still written. They name the file, and refuse a duplicate before its night is closed.
