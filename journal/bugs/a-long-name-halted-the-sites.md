# Fetching a statement halted the coordinators

## How it showed

One bank's file had a path of 240 bytes and a header line, so the statements had a folder with a name of nearly 255 bytes. When another bank fetched its own folder,
the coordinator halted with a `StackOverflowError`. The client went on to the next holder, and halted that too: two to four of four sites, in three runs of three.

A model that tested the night from outside found it, on running processes.

## The cause

`FolderTree` recursed once for each bit of a name. And whatever any thread of a coordinator did not catch halted it, so one request could end the quorum.
Periodic tasks had the opposite fault: their executor swallowed an exception, and never ran them again. The watch for revoked clients was one of them.

## The fix

- `FolderTree`, both kinds of listing and the deletion of a local folder keep their own stacks. No digest changes.
- `Threads` has two kinds. A bug in a thread that serves calls or the console is logged. One in a thread that the site cannot do without still halts it, and now does so from a periodic task too.
- `ErrorBarrier` makes gRPC treat a handler's error as it treats an exception. Logging the error at the thread's end is not enough: an upload that failed so kept its place among the client's calls for good.
- A question that changes nothing, from a client or the console, runs through `CoreLoop.read`, and fails alone though it runs on the core thread.
- The watch on the federation's file logs any exception, and looks again a second later.

## The tests

`FolderTreeTest.theLongestNamesNeedNoDeepStack`, `StoreTest.theDeepestFoldersAreListedAndDeletedWithoutADeepStack`, `LimitsTest.anErrorInAHandlerFailsThatCallAloneAndFreesItsPlace`,
`CoreLoopTest.aBugInAQuestionFailsOnlyItsAnswer` and `ThreadsTest`.

## What it costs

A bug in a call that changes the core, such as an offer, still halts the site, since half of the change may have been made. So does an exhausted heap.
