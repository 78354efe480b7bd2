# Moving unexplained output away hides journals that came from a backup

## How it showed

[The fix for stray output](stray-output-stopped-an-upgrade.md) admitted it, and a model that read the journal listed it as a suspected loss. The simulation shows it.
Sites of 0.1.0 all get their journals from a backup, and are upgraded. They refuse, and name a job's output that they do not know. If the operators move that away, the sites serve, and the names that were bound after the backup were free.

## The cause

Release 0.1.0 kept decisions in the journals alone. With every journal restored they are gone, before this release first runs. The message says to move the output only if the journal "was not restored from a backup".

## Why it stays open

| Attempt | Why it fails |
|---|---|
| Remember the suspicion after the output is gone | That was the former rule. It stopped sound sites with another federation's output for good, and `soundJournalsOfAnEarlierReleaseServeAgainOnceStrayOutputIsMovedAway` forbids it |
| Tell this federation's output from another's | A part holds only the job's bytes, and no signature or federation's ID |
| Serve, but remember the moved jobs' IDs as spent | Built, and kept: a job whose output had the journal suspected cannot be bound again. But datasets and jobs without output leave no such trace, so their names are still freed |
| Ask the peers | Done already. One answering peer with a current journal shows the decision or a mark, and the journal then stays old |

The two cases can so have equal journals, stores and messages. A rule that serves in one serves in the other, and only the operators know which they are in.
It takes more than f restored journals, which the guide forbids, and cannot happen once the stores hold the decisions.

## The test

`RebuildScenarioTest.oldJournalsOfAnEarlierReleaseStayRefusedWhenTheirJobsOutputIsMovedAway`, which is expected to fail. `aJobsIdStaysTakenAfterItsUnexplainedOutputIsMovedAway` shows what is mended. It costs a sound federation the IDs of stray output.
