# Two machines of a bank raced for a name

A seal covers its signer, and a site gives a name to the first seal that it signs for. So two clients of one bank that delivered the same file at once had rival seals. The outside check found what followed.

| What happened | Now |
|---|---|
| The loser exited 2 with "has another file", though the bytes were its own | A delivery that fails looks again. If a rival or a close has come meanwhile, it goes on as a repeat would: it takes the other's seal over, or exits 3 if the bytes differ |
| With two sites for each seal, neither could get 2f+1, and every repeat chose one of them again | A seal whose rivals leave it too few sites is not taken over. If all have the same bytes, the client replaces them unasked. A random pause keeps the two from splitting the sites for ever |
| A site with the losing seal could never take the acknowledged one, and its `refill` failed for good | It has lost nothing, so `refill` passes over that file. Once a close lists the winner, the loser can be in no dataset, and the winner takes its path |

Having a site sign for both twins would have needed no second round. But closes, lists and counts all go by a seal's digest, and would each have had to learn which seals are the same file.

In 68 races on one lab every client succeeded, and 21 ended in a replacement. `RivalSealsTest` and `SealedNightIT` have the cases.

## What remains

With a site down and the others split two to one, that site could still give the larger side 2f+1, so the client waits for it. Counting a silent site as lost would mend that. But a merely slow one would then have
an acknowledged file replaced under its twin's close, so the replacement should follow only a round that has failed. That is not built.

A site keeps the loser of two rival corrections, since no close says which has won.
