# A store that was moved with Hadoop's tools was called another federation's

## How it showed

A model that tested recovery from outside copied a store from HDFS to a local disk with `hadoop fs -cp`. Its site refused it, and stayed `restoring`.

## The cause

The copy has `.NAME.crc` beside every file, and any strange name beside the owner's mark counted as another federation's mark.

## The fix

Only a name with a mark's form counts: 64 hexadecimal digits, a hyphen and a site.

## The test

`ForeignStoreTest.whatToolsLeaveBesideTheMarkIsNoMark`.
