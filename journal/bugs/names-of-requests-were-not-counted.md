# The names that say whether a request came in time were not counted against the heap

A model that reviewed [expiring requests](removal-never-expired.md) noticed it. Each try of a removal or a cancellation, and each pruning, binds a name under `expiry/`, which stays in memory.
Only datasets and ended jobs were counted, so a site could pass its limit on what it remembers for good.

`AdmissionControl` now counts 512 bytes for each. The simulation measured 155, and a late request may leave the name that it was to bind too. Removals and cancellations are still always let in.

The test is `OldRequestScenarioTest.theNamesOfRequestsTakeNoMoreMemoryThanTheyAreCountedFor`.
