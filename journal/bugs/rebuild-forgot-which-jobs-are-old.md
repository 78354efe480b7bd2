# A rebuild forgot which jobs an earlier release had computed

**Found by** a model that tested the operator's tools.

**How it showed.** After an upgrade, a rebuild and a lost disk, parts of 0.1.0's jobs still had one copy after seven minutes, while the sites ran those jobs in vain.

**The cause.** [The note of a former protocol](old-output-could-not-be-recomputed.md) was only in the journals.

**The fix.** A part's name shows whether an earlier release wrote it. A holder takes the note from that at its first scrub, and announces it, so the others hear it from f+1 peers.

**What is left.** If a holder's disk is lost before that, or its parts were copied since the upgrade, only the other holder knows, and the rescue may again come only after the failed runs.

**Tests.** `RestorationScenarioTest.sitesThatHaveAllLostThatNoteLearnItFromTheHoldersParts` and `ForeignStoreTest.aScrubSaysWhetherAnEarlierReleaseComputedTheResult`.
