# A returning site's removal hit a new dataset of the same name

## How it showed

Models that tested [the fix for torn backups](torn-backup-bound-a-stale-decision.md) found it, in the simulator, on real sites and by reading. A rebuild gave a site up, a name that only that site knew was bound anew, and the site returned with its store.

1. Its removal of the former dataset removed the new one. So did a pruning, a cancellation, and the removal of a former job's output.
2. What it [did leave out](skipped-decision-stayed-in-the-store.md) stayed in its store, and the next rebuild took it in. In the simulator the new job was then committed with the former one's result.
3. It left out a job on the former files, but took that job's outcome.
4. Its correction of a former job superseded a new job of that ID, on other input, so `status` and `jobs` gave the older result as current. A model that tested the operator's tools found that on real sites, and the same fix mended it (`itSupersedesNoJobOnOtherInputOrWithOtherCode`).

## The cause

Decisions refer to one another by name. The site judged each by its content alone, and a removal has no content but the name. The one thing that shows what it was for is the binding in the same store, whose file the site replaced as soon as it had caught up.

## The fix

A decision that only the store has counts only together with the bindings in that store. `FormerDecisions` reads those, compares their bytes with the register's, and follows the chain: an outcome falls with its job, and so does a job that supersedes it.
A job names its files, so it stays if its dataset was bound anew to the same ones.

The site saves nothing until it has compared, and then first has the store rename what fell to `NAME~DIGEST`, dependents before their premises. Only then is the former binding replaced.
So the store itself remembers how far the site came, and a crash at any point leaves what is needed to find the rest again. The command names the value's digest, so a repeat cannot hit a newer file.

Only a difference of bytes or of manifests sets a file aside. An outcome whose evidence merely fails is still skipped and kept, since a sound one looks so under an old federation's file. A store of one history has no such difference, whichever release wrote it.

Putting the binding's digest into each request was the other way. It would not have covered what the releases have stored.

A tester then broke it twice: with [a repeated job](repeated-job-lost-its-correction.md), and with [a passing outage](passing-outage-let-a-former-removal-in.md).

## The tests

In `RebuildScenarioTest`: `norTheRemovalOfThoseFiles`, and those from `theNextRebuildTakesInNoJobThatThatSiteHasLeftOut` to `itAlsoStaysOutIfThatSitesStoreIsFullAtFirst`. `DecisionFilesTest.onlyTheValueThatWasMeantIsSetAsideHoweverOftenThatIsAsked`.
On four real sites, a former removal, cancellation, job and result stayed out, while a removal and a result about unchanged names came back.

## What it costs

A site whose store may know more than its journal saves no decision until it has listed the store. It supports no value in that time either. Decisions that no peer has are read twice.

## What stays open

- The site returns against the guide, with its journal or with `site rebuild`, or takes part in a second rebuild before it has returned. It then takes the former binding for the register's, and its peers fetch the removal from it (`itAlsoStaysOutIfThatSiteReturnsByARebuild`, `itAlsoStaysOutIfThatSiteKeepsItsJournal`).
  A rebuilding site could wait for its peers before it reads its store. That was not built: it changes every rebuild, and in a second one it lets the former binding reach sound sites first.
- Its store has also lost the former binding's file (`alsoIfTheRemovalNamesNoBinding`). That looks just like a real removal beside a lost file, which must count.

Removals [have since come to name their binding](../wrong-results-that-stay.md#the-nine-that-could-be-mended), and every reader of the register checks it.
