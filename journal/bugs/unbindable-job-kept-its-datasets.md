# A job that could never be bound kept its other datasets from being pruned

**Found by** a model that read the code.

**How it showed.** In the simulation, a site supported a job on two datasets, of which one then expired. From then on it answered every pruning of the other with *kept*.

**The cause.** `ExpiryGuard` forgot a job that it had supported only when that was bound.

**The fix.** A job with an expired input counts for none of its inputs. A revoked client's open job still counts, since a site that is away may have its polka.

**Test.** `SeveralInputsScenarioTest.aJobThatCanNeverBeBoundSinceOneInputHasExpiredLetsTheOtherBePruned`.
