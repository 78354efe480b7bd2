# A command listed its folder, and went on without a file

This design has been replaced: see [What a task is shown](../what-a-task-is-shown.md).

## How it showed

`ls | grep $name` found nothing at any site, since the file was not shipped, and the command went on. The author of [the trace](name-computed-by-a-command.md) knew of it, and left a test that was expected to fail.

## The cause

The trace looked only for the names that a command gave to the kernel, and a listing gives none.

## The fix

If the submitter has any unshipped file beside the job, a task fails when a program lists its folder (`FolderListings`), as a Hadoop task in Java does.
It also fails if it looks for a name with a wildcard in it, which is what a shell makes of a pattern without a match.

Failing every listing would fail nearly all correct jobs. Python lists its script's folder at its first import. A shell lists it for any unquoted word with `?` or `*`, as in `for word in $line`;
so did `pyenv`, in starting Python. Those two kinds are passed over. They are known by the process's program, and Python's importer also by asking for the folder's time first.

A tester got three more misses certified, on running processes. A script from `bin/` looked for `../euro`; one asked through an open folder (`dir_fd`); and one imported from a package without `__init__.py`.
The trace now knows the first two, and the client the third.

A second tester found more with `try`. A script still missed `../euro` once that was shipped; now a shipped file may not be sought only outside the folder. One missed `../output/euro`, since the task had such a folder too;
its folders now have names that no script means. `realpath` passed for the importer's question; the importer follows links, and it does not.
And `import pkg_resources` failed correct jobs, since it lists the folder twice. Those two listings are now passed over.

Python's `importlib` and `pathlib`, and `os.listdir` right after `isdir`, made the importer's very calls. Now Python starts with a `sitecustomize` module of ours (`PythonHook`), which then runs the site's own.
Before the job's code lists a folder, the module looks elsewhere, so the listing no longer passes for the importer's. When the job's code misses a module, it looks for that file, so the trace sees the name.
The tests are `aPythonScriptThatAsksAboutItsFolderFirstCannotListItEither` and `norCanItGoOnWithoutAModuleWhoseNameItComputes`.

A tester found with `try` that the hook made a wrong answer of its own. `${PYTHONPATH:-deps.zip}` no longer gave `deps.zip`, and `$PYTHONPATH:x` lost the empty entry that means the working folder. So an optional import fell back.
Now a job has no hook if a parameter or a shipped file mentions that variable, or if a shipped file is binary, as an archive is. The tests are `aJobThatLooksAtPythonsPathFindsItUnset` and `soDoesOneWhoseScriptMayBeInAnArchive`.
The tester also saw an optional `import tables` fail beside an unshipped folder `tables`. That stays: on the submitter's machine this import succeeds, so the sites would go another way.

Under `nullglob` a pattern without a match vanishes. So a shell's listing now counts if the command or a shipped script turns that on and has a word such as `$name*` (`VanishingPatterns`).
The test is `aCommandCannotGoOnWithoutAFileThatAComputedPatternWouldMatch`. Such a job now fails even if all that matches was shipped.
A tester found with `try` that `$(($b*2))` and `[[ $a == $p* ]]` passed for such words, and failed correct jobs. Arithmetic, tests and patterns of `case` are now left out, and the `*` must end the word or stand before `.` or `_`.
`aCommandThatMissesNoneOfThoseIsUnchanged` has those cases.

## What remains

- Python's searches, where `PythonHook` does not run: before 3.8, under `-E`, `-I` or `-S`, which are Python's own ways to keep such code out; and in a job that may look at `PYTHONPATH`.
- A pattern of the shell that matches some other file, or whose lack of a match is never opened. The comparison happens in the shell's memory, where no trace reaches.
  `submit` refuses only a pattern with part of a name in it, such as `rates-*`, and not `*.csv`. We tried counting every listing by a shell. That caught the miss, and failed four correct commands of the tests,
  among them `for word in why?` and `rm -f *.tmp`, which make the same calls.
- A computed path in a folder that is not the job's. We tried failing every miss in a folder that the site lacks, outside the system's own. That caught it too, but failed every Python that `pyenv` starts,
  and any command that tests a path which the submitter lacks as well. A site sees the same calls in both cases. Only a list of all the submitter's files could tell them apart.
  A specification has room for 4,096 names, and every provider could test that list.

## The test

`StreamingFilesTest.aCommandThatOnlyListsItsFolderCannotGoOnWithoutAFile` and `norCanAPythonScript`; `soDoesOneThatLooksAboveItsFolder`, `soDoesOneThatLooksThroughAnOpenFolder` and `UnshippedFilesTest`. `whateverTheFolderThereIsCalled`, `soDoesOneThatLooksForAShippedFileOnlyWhereItWas` and `soMayPythonsSearchForInstalledPackagesButNoListingAfterIt`. Three more are expected to fail, for what remains.

## What it costs

A correct command that lists its own scratch files in its folder fails, until it uses `$TMPDIR` or the submitter overrules the check. So does one that imports `pkg_resources` with its folder twice on the search path. Python's audit hook made a loop that only calls `input()` and `id()` take 2.3 s for 1.5 s, on two million lines, in one run. A program that the site has installed finds `PYTHONPATH` set. Each task reads up to 1 MiB of each shipped file. Sites need `strace` 5.15, which names each process.
