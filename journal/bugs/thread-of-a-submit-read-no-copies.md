# A thread that was made during a submit never read copies

**Found by** a model that read the fixes to the Hadoop adapter. It was never released.

**How it showed.** In a unit test, a pool's thread still counted as an input format's after the job had ended. A download on it could have emptied its source.

**The cause.** The thread inherited a flag that only its parent cleared.

**The fix.** They share one flag, which the submit clears when it ends.

**Test.** `SessionTest.aThreadThatIsMadeDuringASubmitDoesNotSubmitForEver`.
