# A named pipe in a file's place hung the hashing of its folder

## How it showed

A test renamed a pipe over a bank's file between the site's last check and its open. The thread never came back. The same worked with a folder.

The developers found it while they checked earlier fixes.

## The cause

Opening a pipe waits for its writer. Java has neither `O_NONBLOCK` nor `O_DIRECTORY`, and cannot interrupt an open, so a check before the open always leaves a gap.

## The fix

A folder is opened as `name/.`, which fails at once on a pipe. That path follows a link, so the open folder's inode is then compared with the name's.

A file is opened on another thread (`Opener`). While that takes long, the caller looks at the name ten times a second. If it finds a pipe, it opens that for writing, which frees the
thread, and says that there is no file. After a minute it gives up in any case, with an error that says nothing about the file's bytes.

## The test

`ReopenedFileTest.aPipeThatIsSwappedInAtTheLastMomentHoldsNoThread` and `anOpenThatWaitsForNoVisibleReasonIsGivenUp`, and `SwappedFolderTest`.

## What it costs

Each open of a local file is handed to another thread, and each folder on its path takes two more system calls. Neither was timed.

A pipe that has lost its name again, or that the site may not write, keeps the other thread until the process ends. Only native code could avoid that, so it is a known issue.
