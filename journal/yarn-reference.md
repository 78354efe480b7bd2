# What is the right answer of a Hadoop or streaming job?

## The problem

Votes catch a site that differs from the others. They cannot catch what every site gets wrong alike, such as a file that each sandbox hides.
That needs a reference outside Quorate. Ours was Hadoop's local runner, which shares the submitter's disk, working directory and network.
No cluster does. So tests demanded answers that no cluster gives, and detectors that were built to meet them failed correct jobs.

A prototype ran the eight known wrong results on a real cluster. One row, and parts of two more, were not wrong at all. The rest were, and six kinds of correct job failed here only.

## The decision

`AgainstYarnIT` starts Hadoop 3.5.0 with HDFS and YARN beside a lab, and gives both the same jobs. Quorate must give the cluster's answer, or fail with the reason.
An ordinary job must give the answer. Where the manual had promised another answer, the job keeps that one or is refused.

| Option | Verdict |
|---|---|
| The local runner | Kept for formats, sorting and counters, where it equals a cluster. It is no reference for what a task sees |
| A table of answers, recorded once | Nobody could add a case without the cluster, and guesses are wrong: see below |
| `MiniYARNCluster` in the test's JVM | Not tried. Its tasks would see the submitter's disk, and its libraries clash with the tests' |
| Daemons on the host, at addresses of their own, as `testing/scripts/yarn/run` has them | Cases need files in `/tmp`, a name server and a full disk, and would change the host |
| Namespaces that root sets up, as in the prototype | Contributors and CI are often not root |
| **User namespaces** | Chosen. One network with only loopback, and three sets of mounts: the cluster, the lab and the submitter. The kernel ends every process when the test's JVM closes a pipe, or dies |

## What keeps a verdict honest

- **The cluster's answer is pinned too.** If a site's service failed to start, both sides would answer "absent" and agree. A wrong pin, a stall and a failed set-up are errors and not failed assertions, so `@ExpectedToFail` cannot absorb them.
- **No task fails by itself.** Each hides its errors, so a failure is Quorate's verdict. Its message must speak of the case's subject.
- **The cluster and the lab have separate copies of the sites' files**, since the cluster's writes last.
- **Each line is a map in its own container.** One job on the cluster serves them all, as a job's start costs far more than a map. Quorate gets a job for each, since a failure ends the whole job.

## What it found

The 121 cases took 251 s as root and 228 s as an ordinary user, on 32 cores with a load of about 100.

Against the sandbox of overlays and the adapter with whole paths, every case of the eight rows gave the cluster's answer or failed with its reason. Five new cases were certified with another answer:

| A task that | Cluster | Quorate at that time |
|---|---|---|
| looks for a file through `FileSystem`, and makes a default of that name if it is absent | finds the file | used its default. This was then mended |
| asks a site's service on an abstract Unix socket | is served | was refused, and no counter showed it |
| tries a lock that a site's service holds | does not get it | got it, since an overlay has its own locks |
| renames a site's folder with `rename(2)` | succeeds | failed, since an unprivileged overlay cannot do that |
| looks for a site's process in `/proc` | finds it | saw only its own |

## Wrong guesses

- I ran the cases on full disks in a nested class, and took it that JUnit runs those last. It ran them first, and all others then met two sites without room. The harness now orders the jobs itself.
- I gave each case a home in HDFS at the path of its local folder, by `dfs.user.home.dir.prefix`. `FileContext` ignores that setting, and two of my pinned answers were wrong. A third was wrong because its glob matched a shipped file too.
- Cases that share a class are not independent. The check at submit reads all code that a task may reach, so one case's constant got eight ordinary jobs refused. Such names are now computed, or have a class of their own.
- A case that asks `fallocate` for more than any disk holds was written and never run: ext4 can fill the disk before it refuses.

## What it does not cover

- **Hadoop Streaming itself**, whose jar the build does not have. A plain mapper runs each command with Bash.
- **Files of other users.** A user namespace maps one user, so the sites' files all belong to the tasks' user.
- **NFS**, which may refuse a write only at `close`, and quotas. A tmpfs with few bytes or few inodes stands in for a full disk.
- Containers under `LinuxContainerExecutor`, or Kerberos.
