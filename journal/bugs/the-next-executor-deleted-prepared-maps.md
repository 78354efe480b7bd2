# The next executor deleted the prepared maps

## How it showed

A model that tested the engine from outside prepared a folder at a site with dynamic allocation and the shuffle service, and let the site idle. The site went on saying that it kept ten maps,
but the job found them incomplete, and computed them all again. Its answer was right.

## The cause

A new executor deleted the folders of earlier ones once the jobs that had been open at its start were closed. Kept outputs belong to no open job.

## The fix

The folders of ended executors follow [the same rule as an executor's own](half-written-shuffle-files-stayed.md): a whole file stays while its shuffle is live, and a kept shuffle is live.
A folder goes with its last such file. Executors now look for ended neighbours at every sweep, and not only at their start.

## The test

`ShuffleServiceTest.norAPreparedMapOnceEveryJobIsClosed`, and `ScratchSweeperTest`.

## What it costs

Each engine numbers its runs from zero. So with a shuffle service, an earlier engine's file can be taken for that of a live run, and then stays until that run's shuffle is deleted.
