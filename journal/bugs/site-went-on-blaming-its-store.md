# A site went on blaming a store that was back

**Found by** a model that swapped a running site's store, and swapped it back.

**How it showed.** The site still gave the other store as its reason for lacking a dataset. That was seen once. The simulation shows it if the site's own store lacks some of the dataset too; whether that run's did is not known.

**The cause.** A check that found damage kept whatever reason for the loss was there already.

**The fix.** A check that succeeds replaces the reason "its store fails" with what it has found.

**Test.** `PassingOutageScenarioTest.aSiteGivesUpItsCopyWhileItsStoreFailsAndBlamesTheStoreNoLonger`.
