# A file that was hashed with other bytes counted as a copy

## How it showed

A model that tested the operator's tools from outside changed an early byte of an adopted file at two sites, and `dataset refill` found that. Both still counted as holders if the file had also grown, or was given a `chmod` afterwards.

## The cause

The site's check believed its last hashing only for a file of the bound length and with an unchanged stamp. Otherwise the last chunk passed for proof.

## The fix

`ChangedFiles` goes by the last hashing whatever the stamp, until the file is hashed again or all its bound chunks have been read. For a longer file it compares the two indexes.

## What stays open

If a broken link keeps the folder from being surveyed, refill finds damage by checksums and exits 4, but the site keeps no record of that. That has [since been mended](refills-findings-were-not-kept.md).

## The test

`ChangedFilesTest`.

## What it costs

Each check reads the memory of hashes once more, the indexes of files that have grown, and up to 4 GiB of files that were found changed. A larger file that was put right counts again only after a refill.
