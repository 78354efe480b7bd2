# Root could not submit another user's private jar

## How it showed

`sudo quorate submit` with a jar of mode 600 said that the jar had no such class. A model that tested tasks from outside found it.
If the jar's folder was closed instead, the plan ran unconfined, as root, without a word.

## The cause

The sandbox in which a client plans has a user namespace, where root has no rights over another user's files. If bubblewrap cannot reach the jar, that looks like a machine without a sandbox.

## The fix

Root shows the sandbox a temporary copy of each of the job's jars, unless it owns the jar and every folder above it.

## The test

`PlanningInTheClientTest.rootPlansAnotherUsersPrivateJarInTheSandboxToo`.

## What it costs

Such a submission needs a temporary folder that it can write.

## What remains

By reading, the plan still runs unconfined if the client's own jars or its Java lie in a folder that is closed to root's sandbox.
