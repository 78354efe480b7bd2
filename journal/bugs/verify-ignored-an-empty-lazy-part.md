# `verify` accepted an empty lazy part that was added or removed

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** In unit tests, both changed folders verified.

**The cause.** The client took the folder's word for which empty parts have files.

**The fix.** The counters that name those parts are in the receipt, so `Outcome.files` goes by them. `get` and a dataset now have those files too.

**Test.** `BlankPartsTest`.
