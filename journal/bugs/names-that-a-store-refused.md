# A store refused the names of uploaded files

## How it showed

A site on HDFS could not take a `put` with a folder called `.snapshot`, or with a name that escaping made longer than 255 bytes, and no refill could mend that. A tester reported it.
By reading, the author of the fix found that S3's connector would not list a name that ends in `_$folder$`.

## The cause

Only `:` and `%` were escaped.

## The fix

`UploadedNames` adds a mark to a name that the store reserves, and cuts a long one into folders. Every other name is stored as before.

## The test

`UploadedNamesTest`, on a fake, and `HdfsAnswersIT.aFileWithANameThatHdfsDoesNotAllowCanBePut`.

## What it costs

An HDFS whose limit on names was raised may hold such a long name uncut. It then misses that file until `put` is repeated. One whose limit was lowered still refuses.
