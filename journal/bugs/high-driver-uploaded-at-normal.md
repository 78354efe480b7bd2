# A Hadoop command uploaded at the normal priority

**Found by** a model that tested the commands from outside. `hadoop --priority high` timed out on 292 bytes of input beside another high job.

**The cause and the fix.** The command never called `Client.hashAt`, so any high job paused the hashing of its upload. It now does.

**The test.** `PrioritiesIT.aHighHadoopCommandUploadsBesideAHighJob`.
