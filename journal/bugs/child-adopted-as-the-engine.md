# A restarted coordinator took a task's JVM for its engine

## How it showed

A tester found it on running processes. After a coordinator was killed beside a streaming job, its site said for minutes that its engine was starting.

## The cause

A coordinator knows its engine by one option on the command line, and takes the first such process. The engine handed that option on to its child JVMs. Once the host's process IDs
had wrapped, a child came first.

## The fix

Children no longer get the option.

## The test

`HarmfulTaskTest.aChildJvmDoesNotBearTheEnginesMark`.

## What it costs

Nothing.
