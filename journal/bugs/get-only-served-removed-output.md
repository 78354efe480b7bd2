# `get --only` fetched an output that had been removed

## How it showed

A model that tested the clients from outside cut one site off from its peers, and removed an output. `get` then exited 2, but `get --only` fetched a statement from that site and exited 0.

## The cause

The client took the first site that proved the result. The other three told of the removal only in the words of a refusal, which prove nothing.
A confined client may not ask the register, as a whole `get` does.

## The fix

A site that knows of the removal sends its decision, and one such proof ends the call. The client hears a quorum before it fetches, which includes a correct site that knows of any acknowledged removal.
It goes on with fewer only if the others are out of reach or have not answered in 15 s, since a result must stay readable from one site.

A whole `get` had a smaller gap of the same kind: it took a site that was only busy for one that is down. Both now ask such a site again.

## The test

`GetOnlyTest.aRemovalIsFoundThoughALiarAndASiteThatIsBehindAnswerFirst`. Two tests beside it show that a liar cannot invent a removal.

## What it costs

`get --only` waits for the third site, and for 15 s if more than f are silent. `FolderView` has a new field. A bank learns the name of the operator who removed the output.
