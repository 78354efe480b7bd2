# Two ways to a site's secrets were left open

## How it showed

A task of an embedded engine read `engine.properties`, which holds the key that authenticates input. With it, whoever can write to the stores could change input unnoticed.
And a cluster's executors were probed only with a file in `state`, so one that could read the keys' folder alone got tasks.

A model that read the journal for open bugs listed it, and the model that mended it showed it with the tests below.

## The cause

A task reads what its executor can, and an embedded executor is the engine. The probe's file only stood for the keys.

## The fix

A task's sandbox covers that file.
The key is still in the executors' memory, where only [the scan](../isolating-jobs.md) keeps a job from it.

The probe now tries the keys' own file too. We had once undone that, since `SecurityIT.secretsAreOnlyWhereTheyMustBe` forbade telling the engine where the keys lie.
That rule protected nothing: a process that cannot read the file gains nothing from its path, and one that can finds it by a search. So the rule went.

## The tests

`ChildSandboxTest.aJobCannotReadTheKeyThatAuthenticatesInput` and `SiteConfigurationTest.anExecutorThatCanReadTheKeysAloneIsNoticedToo` failed before.
