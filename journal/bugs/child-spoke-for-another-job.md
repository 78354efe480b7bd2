# A job could report an attempt of another job

## How it showed

A job's code wrote a made-up outcome to its JVM's pipe, and the site counted it for another job. A tester found it, on running processes.

## The cause

The executor passed on the job's ID and the machine's name that the child gave.

## The fix

An outcome that names another job or machine is trouble for the task, and ends the child.

## The test

`ChildSandboxTest.aJobCannotReportAnAttemptOfAnother`.

## What it costs

Nothing. A job can still make up its own outcome, as it can its own output.
