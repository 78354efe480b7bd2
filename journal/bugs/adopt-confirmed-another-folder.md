# `dataset adopt` confirmed a folder to which the name was not bound

## How it showed

A model that tested the clients from outside adopted `night` at `inbox`, moved that folder to `archive` at every site, and adopted `night` there. That exited 0 with "held by a, b, c, d", and the next job stalled for want of input.

## The cause

The client compared only the manifest's digest with the binding, which does not cover the root. It then reported the statements on the new folder as the dataset's holders.

## The fix

A name that is bound to another root is a conflict, and the message names that root. The client checks this before any file is hashed, and again after the binding, which a rival request may have won.

## The test

`DatasetsTest.equalFilesInAnotherFolderAreNoCopyOfABoundDataset`.

## What it costs

Such an `adopt` now exits 3, also while the first folder is still there.
