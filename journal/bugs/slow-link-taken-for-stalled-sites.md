# A slow link was taken for stalled sites

## How it showed

A tester found it on running processes. At 800 kbit/s, `get` of eight parts exited 4 with every site healthy. The same bytes in one part were fetched.

## The cause

Each transfer had to keep up 16 KiB a second, and to deliver a piece of 256 KiB every 15 s. But sixteen transfers shared the client's link.

## The fix

A transfer is given up only if all of the command's transfers together are that slow too. Bytes count as they arrive, up to one piece ahead of the data.

## The test

`SlowLinkTest.partsThatShareASlowLinkAreNotTakenForStalled`.

## What it costs

A connection that hangs stays open while other parts arrive. Other holders are still asked beside it at once.
