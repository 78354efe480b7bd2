# A superseded result was called current

## How it showed

`status` exited 0 and named a superseded job as `current`, without a warning, when the links stood still for 4 s, or when only a site that had missed the correction answered.

The review of commit 4742309 reported it.

## The cause

The client asked the sites which jobs to look at, and went on with whatever had come in 4 s, even nothing. Its lookups of those jobs' outcomes did the same.
It also looked at only eight of the jobs that a single site named, so one liar and one site that lagged cut a long chain short. A console that was cut off called its own last correction current.

## The fix

The standing takes the views of n-f sites, and every lookup a proof or n-f answers. Otherwise `status` leaves `current` empty and warns. A site's list is followed for as long as it names
real corrections. A console calls nothing current while its site is catching up or hears no quorum. `jobs` already took n-f lists.

Only "no such job" counts as a view without corrections. At first any refusal did, such as that of a site with another version.

## The test

`SilenceTest.tooFewSitesCannotCallAResultCurrent`, `slowSitesDoNotHideACorrection` and `aLongChainThatOneSiteNamesIsFollowedToItsEnd`; `StandingTest` for the console.
`SilenceTest.sitesThatRefuseTheClientHaveNotSaidThatThereIsNoCorrection`.

## What it costs

Beyond f, `status` no longer says which result is current. It takes a round trip more, and one for each job before this one in its chain.
