# A full state folder ended systemd's restarts

**Found by** a model that mended recovery.

**How it showed.** A site whose journal's disk is full halts, and systemd starts it again. That start exited with 2, after which systemd gives up, so the site stayed down once there was room.

**The cause.** Every I/O error at a start counted as a refusal.

**The fix.** A start that fails on I/O with under 16 MiB free in the state folder says that the disk is full, and exits with 1. The error's text would not do, since SQLite has words of its own.

**Inodes and quotas** do not show in the free space, so at first they still exited with 2. A failed start now also tries to write 32 files of 16 MiB in all, and counts a refusal in a writable folder as a lack of room. The test has no quota, since it cannot set one.

**Test.** `SiteCheckTest.aStartIsRefusedForGoodOnlyIfItHadRoom`.
