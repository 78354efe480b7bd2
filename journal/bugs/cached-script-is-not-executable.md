# A cached script could not be run

## How it showed

A Java mapper piped each record through a script from `-files`. The shell was denied it, the pipeline still exited with 0, and an empty result was committed.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

The working directory linked to the site's download, which has no permission to execute. YARN gives that to every cached file.

## The fix

`Container.localise` copies each cached file and gives the copy YARN's mode, `r-x------`. The download cannot get that mode: the sandbox shows it read-only, and in a trial it is the user's own file.

## The test

The case `surroundings` of `AgainstYarnIT` prints the mode and runs a cached script. `ContainerTest` checks that the download is left alone.

## What it costs

Every task copies the job's cached files into its scratch memory, whose size already allowed for two copies of all shipped files.
