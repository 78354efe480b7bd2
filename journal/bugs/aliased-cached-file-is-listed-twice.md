# A cached file with an alias was listed twice

## How it showed

With `-files rates.csv#eur.csv`, a mapper that joined its input with every `*.csv` of its working directory committed each record twice.
A model that tested Hadoop jobs from outside found it, on running processes, by comparing with HDFS and YARN 3.5.0.

## The cause

Each cached file also had links under its own name and its typed path, for jobs that were written for Hadoop's local runner. YARN makes only one.

## The fix

A cached file has YARN's one link. Release 0.1.0 promised that the typed path opens too, so `SubmitCheck` asks for a second link if the tasks' code or settings name that path. If they also list folders, the job is refused.
Refusing every job that names the typed path was considered, and dropped: many sound jobs pass it in a setting, and open only its last name.

## The test

The case `surroundings` of `AgainstYarnIT` lists the working directory. `ContainerTest` covers both kinds of link.

## What it costs

A task that computes the typed path in a way that the check cannot follow no longer finds the file, just as on a cluster.

## What is left

A job that names the typed path, and lists its folder through a process or through Hadoop's local file system, still sees both links.
