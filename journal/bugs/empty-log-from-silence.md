# Silence gave an empty log

## How it showed

Found by reading, and then in a test: if no site's view of a job came within 4 s, `logs` and `explain` printed no incident and exited 0, as for a job in which nothing had happened.

## The cause

The client merged whatever views it had, even none.

## The fix

It waits up to 15 s for the views, and exits 4 if none has come. One view is enough, because the log is needed most when several sites are down. Each line names the sites that it comes from.

## The test

`SilenceTest.aLogThatNoSiteSendsIsNotAnEmptyLog`.

## What it costs

With more than f sites silent, `logs` takes up to 11 s longer.
