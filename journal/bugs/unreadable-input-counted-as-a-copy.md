# A file that the site could not read counted as a copy

## How it showed

A model that tested the operator's tools from outside took away a site's permission to read an uploaded file, as a restore by root can. The site stayed a holder, and `dataset refill` exited 0 without mending it.

## The cause

The site only listed its files, and `refill` [took its word](refill-skipped-lost-datasets.md).

## The fix

`refill` has the files read. The hourly check now [asks for evidence](unread-redelivery-counted-as-a-copy.md) too: a local file's stamp changes with its owner or mode, so the site opens it, and a copy that it fails to open three times is lost.

## The test

`InputCustodyTest.thePeriodicCheckOpensAFileThatHasChangedSinceItWasHashed`. It changes the file's bytes, since tests may run as root, which can read anything.

## What it costs

No more than that evidence. Without a `refill` or a restart, the site counts as a holder for up to an hour.
