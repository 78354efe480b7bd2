# A listing could be raced with a link, and show files outside the store

## How it showed

It was found by reading. A test then swapped a bank's folder and a link at chosen steps of a listing, which returned the name of one file outside the store and the size of another.

The developers found it while they checked earlier fixes.

## The cause

The listing walked by path. It opened a folder, checked afterwards where its path led, and asked for each file's size by path again.

## The fix

`LocalListing` goes through folders that it holds open, as reads and writes already did. It follows a link only through `Fence`.

## The test

`LinkRaceTest.aListingShowsNoNameFromOutside` and `norASize`.

## What it costs

A few more system calls for each folder. A file's stamp is still read by path; it only decides whether a file is hashed again.
