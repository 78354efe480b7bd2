# Stalled jobs blocked the queue

**Found by** a model that tested the core from outside.

**How it showed.** Beside two stalled jobs of 174,700 maps, a small sound job never began, while the engines idled.

**The cause.** There were two limits on memory. Stalled jobs could weigh twice what a site starts by itself, and all jobs four times. Only the second limit suspends a job.
Stalled jobs between the two were never suspended, and let no other begin.

**The fix.** The first limit is gone. Stalled jobs go to the back of the queue, and lose their memory when a job ahead needs it. The other option, to suspend them at the first limit,
would need a second rule on which all sites agree, since a site resumes whatever its peers run.

**What it costs.** Stalled jobs can now fill all of the memory that is meant for jobs, as one large job always could.

**Test.** `MemoryOrderScenarioTest.stalledJobsThatAllFitTheMemoryLetTheNextBegin`.
