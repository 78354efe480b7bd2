# A rebuild from backups did not wait for the one current store

## How it showed

A model that read the journal for admitted losses suspected it, and the simulation showed it. All journals were lost, three stores were restored from backups, and the fourth site started late.
After ten seconds the three went on without it, and had forgotten every name that was bound after the backups.

## The cause

A backup has its own head, so it is whole as of its time. A rebuild tolerates f old stores, but nothing counted them, and a time limit stood in for proof.

## The fix

| Option | Verdict |
|---|---|
| Wait longer | The fourth site can always be later |
| Always wait for every site, unless the operators name it as lost | Safe, but n-f current stores are promised to suffice, and one mute site could hold up every rebuild |
| Compare the head's time with its file's | Takes two clocks and a tolerance, and `cp -a` keeps the time |
| **Each head notes what the file system shows of the head before it** | Chosen. That is the time of change on a local disk, and the file's ID or tag and its time elsewhere |

A store whose two heads do not fit together is a copy, and its site tells its peers so. With more than f copies among n-f stores, the rebuild waits for every site and says why.
`site rebuild --accept-old-stores` gives up a site that is lost for good. A copy gets a new head, and so ceases to be one, only once it holds every decision.

## What cannot be mended

- If every store that held a decision is replaced by an older backup, no trace of it is left. With all sites heard the rebuild goes on, since there is nothing to wait for. An ID whose output is left is still refused.
- A snapshot of a whole file system is, to a program, the store as it was. Three of those beside a dark site look exactly like three current stores beside a destroyed one, with which the rebuild must go on.

## The tests

`RebuildScenarioTest.moreThanFStoresFromBackupsWaitForASiteThatIsLate` and the one after it, and `DecisionFilesTest.aCopyOfAStoreIsKnownAsOneUntilItGetsANewHead`.

## What it costs

One look at a file's status for each head that is written. A store that was moved to another disk, or whose files were given another owner or mode, also counts as a copy until its site has run again.
