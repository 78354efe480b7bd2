# A site in the group `nogroup` ran no streaming task

## How it showed

A model that tested the tools of operators ran a site as the user that `adduser --system` makes on Debian, and as `nobody`. Every streaming job stalled with "the site changed /etc while the task used it".

## The cause

The keeper notes whether each path is its own, before and after it enters the task's user namespace. It starts in the engine's, where root's files show as 65534. That is also the number of `nobody` and `nogroup`, so those files seemed its own at first, and then seemed to have changed hands.
A first test did not show this, since it started the keeper outside any user namespace.

## The fix

Where its own number is the one for unmapped owners, `names.pl` notes the ownership as unknown, and fills it in once the keeper has entered.
Giving the engine another number was not tried: it would then have no user name, which Hadoop needs.

## The test

`OverflowIdTest`.

## What it costs

At such a site, a change of only a path's owner or group is not noticed in the moment between building a sandbox and entering it.
