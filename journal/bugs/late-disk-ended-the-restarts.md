# A start before the store's disk was mounted ended systemd's restarts

**Found by** a model that tested the operator's tools.

**How it showed.** The site's user could not write the empty mount point. The start exited with 2, and advised turning the sandbox off.

**The cause.** The trial of the sandbox also made the engine's folders, and any failure of it counted as a host without a sandbox.

**The fix.** The folders are made first. A start that the file system refuses exits with 1 and names the path, and `site check` gives the same advice.

**Test.** `SiteCheckTest.norIsOneBeforeTheStoresDiskIsMounted`.
