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

## A second fix

A job that named the typed path, and listed its folder through a process or Hadoop's local file system, still got both links. Tasks that start a process, or use Hadoop's local file system and call any of its `list` or `glob`, now count as listing.
That also refuses such a job if it lists nothing; `quorate.allow.unshipped.files` gives it YARN's one link. `TranslationTest.tasksThatMayListTheirFolderGetNoSecondLinkToACachedFile` shows it.
That rested on the scan at submit, so a listing by native code, or by a class whose name is computed, was not seen.

## A third fix

The second link is now made when the task looks for the typed path, which [the agent](java-io-destroyed-closed-files.md) tells (`SecondLinks`). A task that does not look, like any that finds its file on a cluster, has YARN's folder,
however it lists that. One that has looked, and then lists its folder through Java, fails. `SecondLinksTest` shows both.

The directory's access time was considered as a sign of any listing, and dropped: it depends on how each site has mounted its disk.

Only such jobs' tasks start with the agent. Native code that opens the typed path before any Java code has looked there no longer finds it, as on a cluster.
Native code that lists the folder after such a look still sees both links: `norDoesNativeCode` is expected to fail. So does any code of a job that puts an ASM before Hadoop's that is too old for the site's Java.
