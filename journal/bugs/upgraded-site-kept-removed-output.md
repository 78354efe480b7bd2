# After the upgrade, a site kept removed output for an hour and called it another federation's

A model that tested the upgrade from outside removed outputs under 0.1.0 while one site was down, and then upgraded every site. That site kept some of the parts, and logged that they should be deleted by hand.

[A scrub deletes what 0.1.0 wrote](another-federations-store-was-scrubbed.md) only if it matches the job's outcome, which it reads from the store. A store of 0.1.0 has no decisions until the site has copied them there.
The first scrub raced with that copy, took "no outcome yet" for "not ours", and reported success.

Such a scrub now fails, so it is tried again after a short wait. The test is `ForeignStoreTest.itsRemovalFailsUntilTheStoreHasTheOutcomeSoThatItIsTriedAgain`.
