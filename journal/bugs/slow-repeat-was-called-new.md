# A slow client called a repeat a new job

**Found by** `ConsoleIT.theCronExampleMayRunAgainAndAgain`, on a machine with a load of over 300.

**How it showed.** The repeat of a settlement said "is accepted", and not "was submitted before". Its result was the first run's, and no task ran.

**The cause.** Only the quick look before the offer could make a submission a repeat, and that look gives up early. The client was slow since its script had no session of its own ([why that matters](../test-tiers.md#who-gets-the-processors)).

**The fix.** A submission is also a repeat if the bound request is none that it offered. Each carries the time of its signing. It costs nothing.

**The test.** `SubmitTest.aRepeatWhoseQuickLookMissedTheBindingLearnsOfItFromItsOffer`.
