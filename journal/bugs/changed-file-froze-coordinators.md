# A changed input file froze every coordinator

**Found by** a model that tested the core from outside.

**How it showed.** A delivered file was corrected in place after `adopt`, and a sort of 64 stripes by 10,000 maps was submitted on it. Within two minutes no coordinator answered.

**The cause.** A site's claim on one stripe depends on all stripes, since one that cannot go on says so in all. Each stripe worked that out for itself, in every step,
by walking every stuck task of every stripe. Damaged input is no reason to step aside, so the walk never ended early: 41 million tasks a step.

**The fix.** `JobClaims` computes each answer about the whole job once for a heartbeat, a view or a step. That alone would leave 640,000 tasks a step, so `RetryPlanner`
also remembers which stuck tasks were no reason to step aside, and looks again only at those that have changed. It costs a bit for each task.

**A failed attempt.** The first test had 64 stripes of 200 maps, and without the fix had not ended after ten minutes. It is now smaller, so that it fails instead of hanging.

**Test.** `DiagnosisCostScenarioTest.theCostOfAStalledJobGrowsNoFasterThanItsStripes`, for five kinds of stall.
