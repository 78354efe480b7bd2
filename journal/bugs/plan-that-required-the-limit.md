# A plan that required `max.rejected` was judged by the default

**Found by** a model that followed other testers' leads from outside.

**How it showed.** A job that judges files called `parameters.require("max.rejected")`. Under a limit of 0 it committed without three bad lines, and its maps were reused under another limit.

**The cause.** A job that judges files is planned without that parameter, so that its maps cannot depend on it. If that plan threw, the job was taken for one that
does not judge files, and planned again with the parameter. Nobody looked at the second plan.

**The fix.** If the second plan judges files, the job is refused before it is bound, and the error says where to get the limit.

**Test.** `RejectReportTest.aJobThatJudgesFilesOnlyIfItIsShownTheLimitIsRefused`.
