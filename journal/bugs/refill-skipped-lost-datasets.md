# `dataset refill` skipped datasets that the site had lost

## How it showed

A model that tested the operator's tools from outside wiped a site's store, restarted it and ran `dataset refill` at once. It exited 0 with "0 datasets", and the site held none of six.
Another, reading the code for losses, suspected that `refill` also passes over a missing empty file, and over damage that keeps a file's length.

## The cause

`refill` asked the site which datasets it held, and left those alone. Until it had listed its store, a site named itself as a holder on the strength of its old signature. And a listing shows only names and lengths.

## The fix

- `refill` no longer goes by the site's word. It has the site read every dataset, and succeeds only on a fresh signature for those bytes. Files that reached an adopted folder after the binding do not count against the copy.
- A site leaves itself out of a dataset's holders until it has listed its store. That mends `dataset show` and the console too.
- A site that has hashed a file and found other bytes of the same length reports a gap, as it does for a file that is cut short. Before, `doctor` called such a copy whole although the site knew better.

A missing empty file still leaves a site a holder, since no job opens it. `refill` puts it back.

## The test

Two tests at the top of `InputCustodyTest` cover the site's word, `DatasetsTest` the late file, and `UpkeepIT` the damaged and the empty file.

## What it costs

`refill` reads all that the site holds, each time it is run. After a lost disk that is only what has been brought back, but at a sound site it is one full pass over its datasets.
Sites at which a correction of the same length has replaced a bound file, and has been hashed, say `needs input` until the former dataset is removed. They already did so for a shorter file.
