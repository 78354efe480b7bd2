# A distant client's `get` missed a removal

## How it showed

A tester found it on running processes. With a round trip of over 0.9 s, `get` into a folder that had the parts already exited 0 after `output rm`.

## The cause

`get` gave the sites 0.9 s to show a removal, and took their silence for none.

## The fix

It waits until a quorum has answered, or every site has answered or failed.

## The test

`SilenceTest.distantSitesDoNotMakeGetMissARemoval`.

## What it costs

With more than f sites silent, `get` starts up to 15 s later. It still fetches from those that are up.
