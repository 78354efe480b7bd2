# The jars in a job's `lib/` lost their names

**Found by** a model that read the adapter. A task that looked for `job.jar/lib/rates-2.jar`, or for a plain file there, would not find it, as it does on YARN.

**The cause.** The launcher unpacked the jars as `library-0.jar` and so on, and left other files out.

**The fix.** Each keeps its path. Folders and plain files of `lib/` are unpacked too.

**Tests.** `InnerClassPathTest` and `ContainerTest.aFileBesideTheJobsLibrariesIsUnpacked`.
