# Refill called a whole copy lacking

## How it showed

Two models that tested from outside saw `dataset refill` exit 4 for adopted datasets that the site held and computed on. A hidden file had gone, a file had grown, or a broken link or a Latin-1 name had arrived. Once a hidden file had gone, the same `adopt` exited 3.

## The cause

The client compared a survey of the whole present folder with the whole manifest. Jobs read only the bound bytes of the files that are not hidden.

## The fix

Refill and a repeated `adopt` pass over hidden files. For a file that has grown, and for all files if the folder cannot be surveyed, refill has the site compute checksums, which reads the bound bytes by name and checks them.
A remembered checksum would prove nothing, so a site always reads a file whose entry names the request's root. The first attempt missed one of the two places that recall checksums, so a second refill on real sites overlooked new damage.

## The tests

`DatasetsTest.aHiddenFileMayGoBeforeARefillOrARepeatedAdopt` and `refillGoesByTheBoundBytesOfAGrownFileAndBesideABrokenLink`, and `DatasetHasherTest`.

## What it costs

A refill reads a file that has grown twice.
