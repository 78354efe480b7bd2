# tar failed at a site that runs as root

## How it showed

A streaming script that unpacked a shipped archive failed with "Cannot change ownership". A tester found it, on running processes.
It happened only at sites that run as root. So f+1 such sites could fail a correct job, and a script that fell back on a default would have given them a wrong result alike.

## The cause

The task's sandbox kept the user's ID and dropped its capabilities. Programs that see ID 0 expect to change owners, and that was refused.

## The fix

Every sandbox gives its task the ID of `nobody`. Programs then behave as for an ordinary user, and alike at all sites.

## The test

`ChildSandboxTest.aTaskUnpacksAnArchiveWhoeverRunsTheSite`.

## What it costs

A task no longer learns the name of its site's user. Linux shows other users' files as `nobody`'s too, so a task cannot tell by the owner whether a file is its own.
