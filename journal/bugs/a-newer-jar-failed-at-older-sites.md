# A jar for a newer Java failed for good at older sites

## How it showed

A model that tested the core from outside ran two sites on JDK 17 and two on JDK 25, and compiled a job with JDK 25. It committed if the newer sites were active.
If the older were, it failed with an `UnsupportedClassVersionError`, and its ID was spent, though two sites that could run it stood by.

## The cause

The error came out of the job's code, so the sites voted on it as the job's own failure. But it depends on the machine.

## The fix

A failure with that error among its causes is trouble, whichever of the job's classes it is about. The site steps aside, and a standby runs the job.
A check at `submit` would have had to refuse jars that enough sites can run, or that hold a newer class which no task loads.

## The test

`EmbeddedEngineTest.aClassForANewerJavaIsTheSitesTroubleAndNoFailureOfTheJob`.

## What it costs

If fewer than f+1 sites can run such a job, it now stalls where it used to fail, and has to be cancelled. The reason names the release to compile for.
