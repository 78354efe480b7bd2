# `site stop` missed a coordinator whose state was gone

## How it showed

A model that tested the operator's tools from outside deleted a running site's state and store, and followed the guide: `site stop`, `site run`, `doctor`, `dataset refill`. The former coordinator went on running, and vouched for copies that no longer existed.

## The cause

`site stop` took a missing `coordinator.pid` to mean that nothing ran. The coordinator kept its deleted journal open, and noticed neither that nor the empty store.

## The fix

- `site stop` also ends any process that has the folder's deleted lock file open, and always looks for an engine.
- A coordinator checks every second that its journal and its lock are still the files that it opened, and halts if not.
- It also [notices the empty store](engine-kept-a-replaced-store.md), and [`refill` takes no site's word](refill-skipped-lost-datasets.md).

## The test

`StateFolderTest.stoppingASiteEndsACoordinatorWhoseStateWasDeleted`.

## What it costs

A coordinator whose state folder is moved now exits 1, so that its service manager starts it again.
