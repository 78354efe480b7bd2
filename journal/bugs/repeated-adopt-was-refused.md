# A repeated `adopt` was called a bad request

## How it showed

Found by reading, and then in a test: two sites had lost the files of a bound dataset, and the same `adopt` exited 2. A script takes that to mean that the dataset does not exist.

## The cause

`put` and `derive` tell the collection of statements that the name is bound. `adopt` did not.

## The fix

If the name is bound to the same folder, too few holders give exit 4, with the words that the dataset is bound and which sites lack its files.

## The test

`DatasetsTest.aRepeatedAdoptThatTooFewSitesCanSignForIsNoBadRequest`.

## What it costs

Nothing.
