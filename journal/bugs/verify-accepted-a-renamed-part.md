# `verify` accepted a renamed part

**Found by** a model that tested the clients from outside.

**How it showed.** In a sort's result, `part-r-00001` was renamed `part-m-00001`. `verify` exited 0, though `cat part-r-*` lacked a third of the lines.

**The cause.** Hadoop's name for the parts of a job without reducers was accepted part by part, and for any job.

**The fix.** It is accepted only for all parts together, and only if the signed specification says that the job has no reducers. Both releases wrote that parameter, so it costs nothing.

**Test.** `GetTest.verifyAcceptsPartsOfMapsOnlyAllTogetherAndOfAJobWithoutReducers`. Two older tests renamed an ordinary job's parts, and now use a job without reducers.
