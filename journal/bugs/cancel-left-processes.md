# Cancelling a streaming job left its background processes alive

## How it showed

A start script put a process in the background and returned. After `cancel`, that process lived on at every site that had run the task.

The review of commit 4742309 reported it.

## The cause

A guard process kills a command's session when the task's JVM is gone. The engine killed all of the JVM's descendants, the guard among them. A process whose parent had ended was no descendant, so nothing killed it.

## The fix

The guard has a name, and the engine spares it. So does a coordinator that kills its engine. Killing the JVM first would not be enough, since the guard could still be killed before it had finished.

## The test

`OwnJobsIT.cancellingAJobEndsWhatItsScriptPutInTheBackground`.

## What it costs

Three modules that share no code know the guard's name.
