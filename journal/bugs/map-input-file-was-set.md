# `mapreduce.map.input.file` was set where Hadoop leaves it out

**Found by** a model that compared Hadoop jobs with YARN 3.5.0, where the setting was null. A mapper that falls back on a default took another branch here.

**The cause and the fix.** The adapter set it as a courtesy, as Hadoop does for its old API alone. It no longer does. Hadoop's readers of combined files still set it themselves, and streaming keeps its variable.

**The test.** `ApacheHadoopIT.oddCountersAndSettingsAreHadoops`.
