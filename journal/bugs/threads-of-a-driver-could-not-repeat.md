# A driver that submits from threads could not be repeated

**Found by** a model that reviewed the adapter; it was a known issue. The repeat exited with 3, since jobs are numbered as they arrive.

**The fix.** A job that conflicts under the lowest free number is tried under each later one that is bound and that this run has not used. Those tries bind nothing.
It never moves on to a number that is unbound, since another command under the same ID must still conflict.

A model that tested from outside found the same exit for a driver that skips its first job if that job's `_SUCCESS` is there. So each number gets a second try, in which a finished output folder counts as that of the job before it
(`ApacheHadoopIT.aDriverRepeatsThoughItSkipsAJobWhoseOutputIsThere`). Its bytes must still be the bound ones. A job that reads several skipped outputs, or that no run has submitted yet, still conflicts.

**What it costs.** A true conflict hashes its local input once more for each later job of the first run.

**What is left.** If the first run was broken off, and a job that it never submitted comes first in the repeat, that looks like another command, and exits with 3.

**Tests.** `ApacheHadoopIT.aDriverRepeatsThoughItsJobsComeInAnotherOrder`. `itAlsoDoesIfItsFirstRunWasBrokenOff` is expected to fail.
