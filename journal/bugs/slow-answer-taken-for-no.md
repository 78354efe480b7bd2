# A slow answer was taken for "no"

## How it showed

With the links standing still for 7 s, `put` acknowledged a name that had been removed, and repeats of `derive` and `from-job` exited 2. No site was faulty.

The review of commit 4742309 found it, and showed it on running processes.

## The cause

The client looked a name up for 4 s, and took an empty look for "not bound" and "not removed". The offer that follows finds a binding that the look missed, but never a removal.
`dataset show` did the same. So did `submit`, whose repeat then asked for a manifest that was gone, and `get`, whose look for a removal could be over before it had connected.

## The fix

A name counts as unbound only when n-f sites say so (`Register.lookup`). With fewer the command exits 4. `submit` keeps its quick look, and looks properly before it gives up.
`get` looks for a removal once it is connected. It still needs only one holder, so beyond f it may fetch the right bytes of an output that has been removed elsewhere.

## The test

`SilenceTest`: the four tests named `slowSitesDoNot...` that are not about corrections.

## What it costs

Proving a name unbound takes two rounds, the second of 300 ms. So binding a new dataset takes about 0.4 s longer, and `get` one round trip. These are from arithmetic, not timed.
