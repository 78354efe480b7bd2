# A site hung up on a slow download

## How it showed

A tester's control showed it on running processes. At 800 kbit/s, `get` of one part of 8 MB exited 4 after some minutes, with every site healthy.

## The cause

A downloading client sends nothing for minutes. After one minute a site pings it, and hangs up if no answer comes in 20 s. The ping waited behind the megabytes that were already on their way.

## The fix

A client makes an empty call every 15 s to each site that it downloads from. A longer wait for the ping would have kept the calls of a vanished client open for as long.

## The test

`SlowLinkTest.aSiteHearsFromItsClientDuringALongDownload`.

## What it costs

One small call every 15 s for each running transfer.
