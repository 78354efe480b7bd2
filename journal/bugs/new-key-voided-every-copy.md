# A new key voided a site's copies

**Found by** `OperatingIT`, before the change that caused it was released.

**How it showed.** After a site's key was replaced, `doctor` said that the site held no dataset.

**The cause.** A site had begun to check the last chunk of each file that it does not remember hashing, and took a file without a readable index for one that was never read there.
Both that memory and the indexes are authenticated with the site's key.

**The fix.** An index that exists but cannot be read shows that the bytes were once read there, and the file counts. Reading every file again would prove more, but would take a pass over all datasets at each change of keys.

**What it costs.** A file that is replaced by other bytes, and not hashed, counts after a change of keys until a job or a refill reads it.

**Test.** `OperatingIT`, which replaces a key by the guide.
