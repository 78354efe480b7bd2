# A task learnt its folder unnoticed, and a repeat kept the old one

**Found by** the model that wrote [the first fix](repeat-from-another-folder-keeps-old-paths.md), by reading. The model that mended it showed it on running processes, and found the second way.

**How it showed.** A command ran with `staged/owed` between two jobs, and was repeated with `staged/due`. It exited with 0 and the first run's result. In one case a reader called `String.valueOf(split)`; in another a mapper read the URI of a cached part.

**The cause.** A scan for certain calls decided whether the folder was part of the job's identity.

**The fix.** A map's only way to its input's path is its split. It counts whether the job's code was handed that: by `getInputSplit`, or because the reader is not one of seven of Hadoop's that are known to tell no path.
The sites vote on the counter. A repeat with another folder conflicts if it is there, and gets no result while the counters are unknown. The folder of a cached file is always part of the identity.
Making every folder part of it was turned down, since drivers often name one at random, and a repeat is how a command resumes.

**What it costs.** A driver with a randomly named folder no longer repeats if the next job caches a file from it, combines its files or has its own reader. One whose call of `getInputSplit` is never reached now does.
For the same reason a driver that caches a file of its own from a randomly named folder exits with 3, as it did before: `ApacheHadoopIT.aDriverRepeatsThoughItCachesAFileFromARandomlyNamedFolder` is expected to fail.

**The test.** `ApacheHadoopIT.itDoesHoweverATaskLearnsThatFolder`, beside `aDriverRepeatsThoughAJobReadsARandomlyNamedFolderAndAnother`.
