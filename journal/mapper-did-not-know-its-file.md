# A mapper took every file for the other side of a join

## How it showed

A driver put the path of one input into a setting, and the mapper compared its split's path with that. It matched none, so debits were added as credits: 1,300 was certified for 100.
A tester found it, on running processes. The author of the fix found a second way: a mapper that looks for the name of a folder that an earlier job wrote.

## The cause

Tasks were shown a path without the working directory, without the name of a folder between two jobs, and with another scheme. That lets a command be repeated. But the job may know the real path.

## The fix

A part of the path is now hidden only from a job that cannot know it.

- If a setting holds the working directory, paths are absolute. So they are if an argument names them so, now also in a pattern, a URI or an option's value.
- If the tasks' code asks for its split's path, a folder between two jobs keeps its name.
- A setting that holds an input's path with the scheme `file:` is refused, before anything is bound.

## The test

`HadoopIT.aMapperKnowsItsFileByThePathThatTheJobKnowsItBy` and `anInputsPathWithHadoopsSchemeIsRefusedInASetting`. Each case gave a wrong sum before.

## What it costs

A driver whose mapper asks for its path, and reads a randomly named folder, cannot be repeated: the repeat exits with 3. A harmless setting with such a URI is refused too.

## What remains

A mapper that tests for the scheme itself, or for a working directory that only its code names, still sees another path than on Hadoop. On a cluster the scheme would differ too.

The same tester found two drivers whose repeat exits with 3. Neither gets a second result.

- A job reads a randomly named folder and something else. Hiding that name would be wrong for a mapper that the search of its code does not find.
- Jobs come from several threads, and are numbered as they arrive. A repeat cannot tell a job that comes early from one that has changed.
