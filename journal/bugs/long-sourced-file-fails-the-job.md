# A long sourced file fails its job

## How it showed

A mapper sourced a library of 24 KB with 400 pipelines. The job was accepted, and failed with "Argument list too long". With 250 it ran.
It was found on running processes by a model that tried to break the fixes of streaming and Hadoop tasks. It worked at `a76fefc3`.

## The cause

`Shell.launcher` puts the file and its watched text, both quoted, into the one argument of `bash -c`. Linux allows an argument 128 KiB.

## The fix

Both texts are written into files beside the command's folder, and the argument only names them.

## The test

`DeadStageTest.aSourcedFileMayBeLong`.
