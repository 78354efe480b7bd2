# The `classes/` of a job's jar is not unpacked

## How it showed

A mapper opened `classes/factor.txt` of its jar as `new File(getResource("/factor.txt").getFile())`. It found no such file and used its default, so 100 was certified in place of 700. YARN unpacks `classes/` and `lib/` into `job.jar/`. The job was not run there.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. `a76fefc3` has the bug too.

## The cause

`InnerClassPath` repacks the folder, and a task gets it as `job.jar/lib/library-0.jar`. The jars in `lib/` lose their names too.

## The fix

The folder is still shipped as a jar, and each task unpacks it into `job.jar/classes/`, which was not timed. What is in `lib/` still loses its name.

## The test

`ContainerTest.theClassesFolderOfTheJobsJarIsUnpacked`.
