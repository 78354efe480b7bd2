# `mapreduce.job.classloader` lets a jar replace Hadoop's classes

## How it showed

With `mapreduce.job.classloader=true`, a jar's own, different copy of Hadoop's `InverseMapper` ran in place of Hadoop's, and its records were certified. Hadoop's `ApplicationClassLoader` takes `org.apache.hadoop.` from the system, and so does Quorate's driver. The job was not run on YARN.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

`Container.classPath` treats the setting as `mapreduce.job.user.classpath.first`, and knows no system classes.

## The fix

With that setting, only the libraries that hold none of Hadoop's default system classes follow the job's jars. The task still has one class loader, so `mapreduce.job.classloader.system.classes` can have no effect.
It was ignored at first. Now it is refused if it decides otherwise than Hadoop's default about a class that both the job and Hadoop have (`TranslationTest.aListOfSystemClassesIsRefusedOnlyIfItWouldChooseAnotherClass`).

## The test

`ContainerTest.aJobsOwnClassLoaderDoesNotLetItsJarReplaceHadoop`.
