# A task with threads that ignored its timer never counted

## How it showed

A process with threads set `SIGALRM` to be ignored, and started a timer. Every try of the task was run again.

The model that wrote the sandbox listed it in the known issues, with a test.

## The cause

The keeper must watch a process's threads from before an ignored signal is sent, and no call announces a timer's.

## The fix

A call does announce that it could be: the one that has the signal ignored, or, if that was inherited, the one that starts the timer. From then on all calls of that process are watched while it has several threads.

## The tests

`LiveSiteTest`'s `IGNORED_TIMER_BESIDE_THREADS` was expected to fail.

## What it costs

Such a process stops twice in every call. A timer that is made to send another signal than `SIGALRM`, `SIGVTALRM` or `SIGPROF` still has the task run again: `aTaskWithThreadsCountsThoughItIgnoresATimerWithAnotherSignal`.
