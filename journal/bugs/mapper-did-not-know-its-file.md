# A mapper took every file for the other side of a join

## How it showed

A driver put the path of one input into a setting, and the mapper compared its split's path with that. It matched none, so debits were added as credits: 1,300 was certified for 100.
A tester found it, on running processes. The author of the fix found a second way: a mapper that looks for the name of a folder that an earlier job wrote.

## The cause

Tasks were shown a path without the working directory, without the name of a folder between two jobs, and with another scheme. That lets a command be repeated. But the job may know the real path.

## The fix

A part of the path is now hidden only from a job that cannot know it.

- If a setting holds the working directory, paths are absolute. So they are if an argument names them so, now also in a pattern, a URI or an option's value.
- If the tasks' code may ask for its split's path, that is the absolute path, whatever the settings say. The search of the code includes the classes that settings and constants name.
- In such a job, `FileSystem.makeQualified` resolves an input's path as the driver would, and gives it the split's scheme.
- So do `File.getAbsolutePath` and its like, but for the scheme. If the task then uses that path as a file, it leads to the task's own folder.
- A setting that holds an input's path with the scheme `file:` is refused, before anything is bound.
- So is one in which the driver has made a dataset's name absolute, as if it were a folder. The second tester got 1,300 certified that way, on running processes.

The first fix guessed from settings and arguments alone. A second tester got four more wrong sums with `try`: a path that the task qualified, the name of the working directory,
a list of paths in a cached file, and a class that only a setting named. The rule about the tasks' code came from those.
A third tester got two more certified, on running processes: a path that was qualified by the split's own file system, and one that was a glob or the start of a name.
That file system now has the driver's working directory, and a path leads to input if an input's path starts with it, up to its first wildcard. `Path.makeQualified` now asks the task's file system too.
A fourth tester found with `try` that this failed a correct job, which qualified its scratch folder `data` beside the input `data-in`. Such a path, if it holds no input, now leads to the task's own folder when the default file system uses it. The case is `by-prefix`.
That tester also got 1,300 from `new File("../owed").getCanonicalPath()`: tasks were told the driver's folder only if an input lay in it. Now they also are if a setting or a constant holds `..` as a folder (`andIfThatPathLeavesTheWorkingDirectory`).

## The test

`ApacheHadoopIT.aMapperKnowsItsFileByThePathThatTheJobKnowsItBy` with `anInputsPathWithHadoopsSchemeIsRefusedInASetting` and `anInputsPathIsAlsoRefusedThereIfADatasetWasTakenForAFolder`. `itAlsoDoesIfItMakesARelativePathAbsoluteItself` is for `File`. Each case gave a wrong sum before, except `by-name` and `by-scratch`, which must not change.

## What it costs

A driver whose mapper asks for its path, and reads a randomly named folder, cannot be repeated: the repeat exits with 3. Nor can it be repeated from another folder, if its inputs are relative, or if its tasks make paths absolute while an input lies in the working directory or the job's text holds `..`. Such a task cannot qualify the name of a scratch file that it has yet to make, if that is an input's name too. If an input's name only starts with it, the task must use it through the default file system, and not `Path.getFileSystem`. A harmless setting with such a URI is refused too.

## What remains

A mapper that tests for the scheme `file:`, or puts the text of its working directory before a name, still finds no match. On a cluster the scheme and the task's folder would differ too.
We built both cures and ran them with `try`. Each gave the right sum, and each made another wrong answer, so neither was kept.

| Attempt | What went wrong |
|---|---|
| A local input's split has the scheme `file:` | A mapper that tests for `quorate:/`, as the guide allows, then finds no match. No scheme serves both |
| `user.dir` is the driver's folder, and leads to the task's own | A task that opened an unshipped file there by its absolute path was given a cached file whose link has that name |

Nor does `makeQualified` lead to the input if only a class with a computed name calls it, nor a path with `..` that the task computes or reads from a file. Tasks would need the driver's folder, and with that in every job's identity none could be repeated from another folder.
What else such a class sees, or one that a `ServiceLoader` finds, [was mended later](plug-in-saw-a-shortened-path.md).

The first tester found two drivers whose repeat exits with 3. Neither gets a second result.

- A job reads a randomly named folder and something else. Its files are told apart by their paths, so that name is in the dataset too.
- Jobs come from several threads, and are numbered as they arrive. A repeat cannot tell a job that comes early from one that has changed.

## Since then

The adapter no longer works this way. It [shows a task what a cluster does](../what-a-hadoop-task-is-shown.md).
