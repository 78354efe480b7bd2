# `site stop` left an engine running

## How it showed

After a coordinator had been killed, `quorate site stop` exited 0 and its engine ran on. A tester found it, on running processes.

## The cause

An engine outlives a killed coordinator, so that the next one can adopt it. `site stop` only signalled the coordinator.

## The fix

While it holds the state folder's lock, `site stop` ends an engine of that folder, which it finds as a coordinator would.

## The test

`StateFolderTest`.

## What it costs

Nothing.
